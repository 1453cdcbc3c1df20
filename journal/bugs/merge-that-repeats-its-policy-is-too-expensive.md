# A MERGE that repeated its policy was too expensive

## Who found it

The tester of the core, a model. Releases 0.9.0 to 0.9.2 have it too.

## How it showed

Under the policy `this.carrier = $auth.carrier`, `MERGE (l:Load {carrier: $auth.carrier, ref: $ref})` got `too_expensive` for a tenant with 30,000 loads. A `MATCH` of that pattern used an index on both properties.

## Cause

A filter may join an index only if the index's groups hold all the first conditions. `WalkChoice` keeps one condition for each property.
In a `MERGE` the policy's test is an `Exemption`, so it was not equal to the pattern's own, and one of the two seemed to be missing.

## Fix

They are compared without the exemption. The walk adds the statement's new vertices apart, as before.

## Test

`MergeUnderPolicyTest.aPatternThatRepeatsThePolicyStillUsesAnIndexOnBoth`.

## Cost

None. If other labels have policies too, a commit's `MATCH` may go through all the tenant's rows, since a further label could hide one. So may the `MERGE`.
