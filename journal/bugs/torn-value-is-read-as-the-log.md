# A restart took the text in a torn entry for the log

## Who found it

The tester of the record under faults, a model.

## How it showed

A commit held a text that had been made to look like log records. It was the first of its segment, and its write was torn. The restarted voter kept those records, and deleted the segment with all 20 acknowledged commits.

## Cause

A scan looks for records past a bad one, in case the checkpoint covers the damage. It did so even if the log before that place was whole.

## Fix

It now starts a segment past a bad record only while an entry after the checkpoint is known to have been flushed, and no earlier segment reaches it. A torn write never meets both conditions. If the entry after the checkpoint may lie past a bad record, though nothing proves it flushed, the log counts as damaged.

**One part stays open.** Such a text can still pose as a seal or a later record, so the voter calls its log damaged. That loses nothing, but a lone voter then needs `abreast recover`. Passing over the length that a bad record states was turned down: after a power cut, a flipped bit in that length could hide flushed entries. A secret in each checksum would close it, and needs a new format of segments, which may be written only once the feature level has risen.

## An attempt that failed

We later did make the scan pass over the stated length, unless the checksum showed that the length alone was damaged. A tester of disks, a model, broke it before any release had it.
With `end` out of date or lost, one flipped bit in a record's checksum and one in its length hid every record behind it. So did one bit in the length, if the record's text looked like the next header.
A lone voter then started without a warning, held 10 of 200 acknowledged commits, and gave their revisions out again. That is worse than the refusal, so the change was undone.

## Test

`SegmentLogTest.aTextInATornEntryIsNotTakenForTheLog`. `aDamagedHeaderHidesNoFlushedEntry` fails with that attempt.
`testing/known-issues/recovery/torn-text-is-read-as-a-seal.js` shows what is left.

## Cost

A log whose `end` file is lost as well counts as damaged, though its checkpoint covers the bad record.
