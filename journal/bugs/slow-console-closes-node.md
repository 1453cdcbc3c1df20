# One console's slow groups closed a node to all new groups

## Who found it

The tester of tokens and tenants, a model, gave it as a lead. The fixer, a model too, showed it in a test of the engine.

## How it showed

While 300 groups of one subject were behind, another subject's first group got `overloaded`: "this node cannot keep the groups that it has fresh".

## Cause

A node refuses new groups while over 100 of its groups, and over half, are behind. It did not ask whose they were.

## Fix

`LateGroups` counts at most 50 groups of a console's subject against other clients, and all of them against that subject. If the node itself is slow, many subjects' groups are behind, and it refuses as before.

## Test

`SharesTest.itsOwnSlowGroupsKeepNobodyElseOut` and `theSlowGroupsOfManySubjectsStillCloseTheNode`.

## Cost

A slow node that serves only one or two subjects admits a new one's groups until those are behind too. Speed was not measured.
