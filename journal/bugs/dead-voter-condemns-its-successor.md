# A dead voter came back and made its successor set the only copy aside

## Who found it
A tester of the fixes to replication, a model.

## How it showed
The old voter died just after the cluster had grown. The operator went back to one voter, which acknowledged 20 commits. When the dead one started
again, the survivor moved its data to `set-aside-1` and stayed down.

## Cause
The newcomers [began again at epoch 2](grown-cluster-forgets-the-epoch.md), so the survivor was alone at 3. The dead voter had stored 4, which is what
a cluster that has outgrown an only voter looks like.

## Fix
The same as for that bug. The survivor now stores 4 before it removes a voter, and is alone at 5.

## Test
The tests of that bug.

## Cost
Nothing beyond that fix.
