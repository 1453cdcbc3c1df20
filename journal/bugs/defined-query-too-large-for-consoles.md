# A query that `define` accepted was too large for consoles

## Who found it

The tester of policies, names and roles, a model.

## How it showed

With policies on 40 labels, a console's group with one shortest path ended with `too_large`.

## Cause

`define` checks the form for any graph, which has each policy once. A read uses a narrower form, which repeats them for each vertex with no label.

## Fix

A read falls back to the form for any graph if its own is too large.

## Test

`ObjectionTest.aQueryThatFitsPoliciesOnAnyGraphFitsThemOnEach`.

## Cost

Such a query is checked twice, and depends on the claims of all policies.
