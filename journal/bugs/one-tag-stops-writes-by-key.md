# One row with a further label stopped writes by key

## Who found it

It was a known limit of the first indexes under policies, before release 0.10.0.

## How it showed

Loads had a policy with a key. Once any load, even of another tenant, had a further label with a policy, `MATCH (l:Load {ref: $ref}) SET ...` got `too_expensive` in a large tenant.

## Cause

An index with the key as its prefix would have come to the rows that such a label hides, so the statement used none.

## Fix

The label is a key too. The rows without it, and those with it that pass its policy, are groups of their own. See [indexes under a policy](../indexes-under-policies.md).

## Test

`LookupsUnderPolicyTest.aLoadIsFoundByItsReferenceInALargeTenant`.

## Cost

The first such row makes the voters build one more index for each way in which statements find the label's rows.
