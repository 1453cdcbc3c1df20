# A query with claims built every pair of its two halves

## Who found it

The tester of a fix, a model.

## How it showed

A console asked which idle trucks can take which late loads. With 3,000 of each, reads, groups, guards and writes got `too_expensive`. No release had this.

## Cause

Each half counted as part of the other's permission, so neither was filtered until both were bound.

## Fix

A condition no longer waits for a peer: a named vertex with no id that is no nearer to the claims than the condition's own. Where one part of a pattern still waits for another, both planners bind the awaited part first. Testing the awaited part as a semi-join would be stricter and never multiply rows, but was not built. So an awaited part that keeps many rows, or a clause with over 32 variables, can still cost the product.

## Test

`TwoHalvesTest`. `TenantsTest` has three more forms of permission, which must stay closed.

## Cost

A permission that only a peer decides is no longer checked first, which docs/names.md says. Speed was not measured.
