# A removed voter with a corrected list led with the founders

## Who found it
A tester of the changes to voters, a model.

## How it showed
A standby replaced a dead founder. The operator took that founder off its own `--voters` and removed it, as the manual said, and a second standby replaced another. With that one emptied and the third on an old disk, the first took its vote back, and the founders gave a revision out again. 0.11.1 forks in the same scene.

## Cause
With no leader, `RoleCheck` believed the longest log that answered, though the node's own list named a voter that this log knew nothing of.

## Fix
A voter notes the list with which it last voted, in `raft/listed`. If the operator has since taken it off, it waits for a leader, or for each listed voter that the longest log doesn't name.
The manual and the messages now ask that a replaced voter be stopped for good, or have been ready as a replica, before it is removed.

The advice is all that guards a promoted standby, whose list lacks it from the start, and a voter that last ran under 0.11.1. `testing/known-issues/recovery/removed-voter-joins-two-old-disks.js` shows that open case.

## Test
`FormerVoterTest.aVoterThatWasTakenOffItsListWaitsForTheOneNamedInItsPlace`, and in `testing/old-disks`, `absent/replaced-voters-stay-out.js` and `grown/removed-voter-stays-out.js`.

## Cost
A voter that was wrongly taken off its list, in favour of a node that doesn't vote, stays out after a full stop until its list is corrected. Its status says so.
