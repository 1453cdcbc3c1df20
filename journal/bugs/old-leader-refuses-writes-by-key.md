# During an upgrade, the old leader refused a large tenant's writes by key

## Who found it
A tester that followed the upgrade steps as an operator, a model. No release had this bug.

## How it showed
A cluster of 0.9.3 had written permissions, and a tenant with 200,000 loads. The upgrade file gave two labels a policy. Through an upgraded replica,
`MATCH (l:Load) WHERE l.carrier = $auth.carrier AND l.ref = $ref SET …` then got `too_expensive`, until the leader was upgraded too. Through the old nodes it still worked.

## Cause
A node puts its policies into each console's commit, and those included the file's. Release 0.9.3 has no indexes under a policy, so as the leader it went through the whole tenant.

## Fix
Below level 11 the policies' parameter can hold two lists of labels, of which 0.9.3 reads only the first. That list leaves out each new policy that hides nothing from the definition:
its text repeats the policy's equalities, or it can't come to that label. Each policy that `define --check` proposes is of that kind, unless a vertex has its label and another.

To give the old leader only the stored policies would be simpler. But a write with no permission of its own would then reach other tenants through an upgraded node.

## Test
`OldLeaderTest`. `scripts/upgrade-consoles.mjs` runs such commits under a real leader of 0.9.3.

## Cost
A policy that the admin adds, and that the write doesn't repeat, still takes the old leader through all its rows. docs/upgrading.md says so.
