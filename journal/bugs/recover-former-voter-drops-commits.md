# `recover` dropped all that a former voter had received as a replica

## Who found it

The tester of the operator's commands, a model.

## How it showed

A leader died with one entry that never committed, and came back as a replica. `recover` kept that entry, and none of the 500 commits after
it.

## Cause

The old log was replayed to its end first, and then no block followed.

## Fix

`Salvage` notes the digest of each revision of the log. If a block goes on from one of them to another history, it replays the log only that
far. Moving the log away when a node starts as a replica would not have helped folders that are already so, and a voter that was started
with a wrong list needs its log.

## Test

`RecoveryTest.blocksCountWhereTheLogOfAFormerVoterWentAnotherWay`.

## Cost

`recover` reads the blocks twice, and in this case the log too. Not measured.
