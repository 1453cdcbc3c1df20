# An only voter that had missed an epoch set the right data aside

## Who found it

It was left open by [an earlier fix](moved-voter-forgets-the-epoch.md), and a model wrote its script.

## How it showed

Release 0.3.0 added a voter whose feed was held up, and then removed the others, one of them while it was down. After the upgrade that one started again, and the only voter moved all its data to `set-aside-1`.

## Cause

No log holds the epoch. The newcomer had never heard it, and took 1. The removed voter had 2, which alone was taken as proof of a growth.

## Fix

A later epoch now only raises the doubt, and the logs must settle it (`GrowthCheck.provesGrowth`). The voter finds the entry from which it has been alone, or else takes its checkpoint's place.
A voter that was removed lacks the entry that left this one alone. Every later leader has that entry, so the removed voter's log ends below it. A log that ends above it and names several voters therefore comes from a growth.

That log must also have ended an addition. By reading, a leader can send the entry that begins one and crash before it has flushed it. The newcomer then names both, and the only voter rightly goes on alone.

Without proof, the voter exits, changes nothing, and tells the operator both possibilities. This replaces the file `epoch-lost` of [the fix for a lost epoch](guessed-epoch-sets-data-aside.md), which was one case of the same mistake.

We rejected having the only voter go on, and take an epoch above the other's. A newcomer that is still copying an old part of the log looks just like a removed voter, so an old disk could then outrank the real cluster.

## Test

`LoneVoterTest.oneThatMissedTheEpochOfAShrinkHaltsAndKeepsItsData`, `itKeepsItsDataFromAnAdditionThatNeverEnded` and `testing/old-disks/voters/missed-epoch.js`.
`afterAShrinkItGivesWayToALogThatGoesOnFromThat` shows the other side.

## Cost

The voter exits each time that the removed one reaches it, until that is stopped. An old copy that really was outgrown now needs the operator too, if it has led alone until it wrote a checkpoint beyond the log of the first voter that it meets, or if that voter has lost its log.
An only voter that still runs 0.9.2 or an earlier release has the old rule.
