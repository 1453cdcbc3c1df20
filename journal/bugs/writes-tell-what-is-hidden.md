# Writes tell that a hidden id, edge or unique value exists

## Who found it

A model that listed the caveats of the manual of 0.9.0.

## How it showed

Under policies, a console's writes told it that another tenant had a load with a given id, one with a given unique code, and an edge to one of its own loads. It could also store a load as the other tenant's.

## Cause

Ids and unique values are unique among hidden vertices too, and a vertex with a hidden edge can't be deleted. A policy limits only what a query finds.

## Fix

**Only in part; it is still a known issue.** [A new edge's key](new-edges-key-tells-of-a-hidden-one.md) no longer tells, if its type has a policy.
A write that meets a taken id or unique value has to be refused, so that part can't be closed. There has been no attempt at the others.

## Test

`testing/known-issues/tenants/writes-tell-what-is-hidden.js` shows it.
