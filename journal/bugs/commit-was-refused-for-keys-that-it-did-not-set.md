# A commit was refused for keys that it did not set

## Who found it
The tester of the fixes to indexes and constraints, a model.

## How it showed
The label `Sold` had 12 unique keys, and one part was sold. At level 9, a stage of 1,400,000 unsold parts got `too_large`, and a commit into a nearly empty graph got `graph_full`. No release had this bug.

## Cause
A key was counted wherever the masks of a touch and of a constraint overlapped. That took in vertices without the label, parts of keys, removals, and names that share a bit.

## Fix
Keys are counted as each change ends, when the properties that it altered are still known. The element must be under the constraint, and have the whole key.

## Test
`ManyKeysTest.onlyTheKeysThatItSetsCount`.

## Cost
A change that sets a key reads its element once more. That was not timed.
