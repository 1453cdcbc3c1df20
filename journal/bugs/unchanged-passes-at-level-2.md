# `unchanged` passed on a changed screen during an upgrade

## Who found it

The tester of the first fixes to Cypher's meaning, a model.

## How it showed

An upgraded node showed no rows for `WHERE a < b`, and then one. A commit that guarded the empty screen applied.

## Cause

At level 2 the log takes that comparison to be null, so it always found no rows.

## Fix

At level 2, an upgraded node answers `overloaded` to a commit with a guard whose text shows such a comparison. That says only that this attempt applied nothing, so it is true of a resend too. Having the node attach a refusing verdict was considered, and dropped: an old leader could add a second one, which the format can't hold.

The other corrections depend on the data (a datetime with a stale offset, a day with two midnights, two vertices with one second label and id), as do operands whose type the text doesn't show. For those a guard keeps its old meaning until the level rises, as the manual says.

## Test

`CommitEncoderTest.aGuardThatTheLogWouldMisjudgeWaitsForItsLevel`.

## Cost

Commits with such a guard wait until the upgrade is finished.
