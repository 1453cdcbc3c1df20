# Under a policy, MERGE made duplicates

## Who found it

The tester of what a statement means, a model.

## How it showed

`UNWIND $rows AS row MERGE (l:Load {ref: row.ref}) SET l.carrier = $auth.carrier` stored two loads for a reference that came twice. The same let one user store three votes.

## Cause

The match of a `MERGE` has the policy's tests, and runs for all rows before the `SET` that makes a new element visible.

## Fix

Each such test is an `Exemption`, which also passes what the running statement has created. A lookup still goes by the policy, and adds the statement's new vertices from `Creations`, which files them by what the `MERGE` names.
An index on that property would have been simpler, but its work would tell of hidden vertices.

## Test

`MergeUnderPolicyTest`, and the imports of `WritesAtSizeTest`.

## Cost

A `MERGE` under a policy takes a few more steps for each candidate, and tests a policy even where its pattern implies it.
