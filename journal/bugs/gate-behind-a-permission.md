# A threshold beside a permission lost rows, showed hidden ones and let a commit pass a false guard

## Who found it
A tester of the live engine's crossings, a model.

## How it showed
With `WITH d, sum(l.tons) AS tons WHERE tons > $least AND EXISTS { ... $auth.mail ... }`, a group that began below the threshold and later passed it never appeared.
With `NOT EXISTS`, a hidden row appeared. A long `unchanged` guard that the leader decided from such a view held though the rows had changed. Releases 0.7.0 to 0.9.0 have the bug.

## Cause
A view isn't told of a shared part's changes below its threshold, because such rows leave no trace in it. But the permission ran first, and its join kept every row.
It was later told to drop a row that it never had. That cancelled the new row, so the subquery never ran and counted as false.

## Fix
A comparison that has to wait for a permission is no gate. A gate is now a step of its own, and `Gate.holdsIn` checks on the finished plan that it directly follows the part.
That also ends a lesser fault: a visit for another condition could come ahead of the gate, and keep its rejected rows.

## Test
`AssumptionsTest.aTotalBehindAPermissionCrossesItsThreshold` and `aViewKeepsNothingOfTheRowsThatFailItsGate`.

## Cost
Views with such a permission still share the total, but each change of it wakes all those that have no leeway. Not measured.

## Wrong guesses
Putting the comparison first looked like the cheap fix, but the work would then tell a caller the totals of hidden rows.
