# A restart took the text in a torn entry for the log

## Who found it

The tester of the record under faults, a model.

## How it showed

A commit held a text that had been made to look like log records. It was the first of its segment, and its write was torn. The restarted voter kept those records, and deleted the segment with all 20 acknowledged commits.

## Cause

A scan looks for records past a bad one, in case the checkpoint covers the damage. It did so even if the log before that place was whole.

## Fix

It now starts a segment past a bad record only while an entry after the checkpoint is known to have been flushed, and no earlier segment reaches it. A torn write never meets both conditions. If the entry after the checkpoint may lie past a bad record, though nothing proves it flushed, the log counts as damaged.

Such a text could still pose as a seal or a later record, so that the voter called its log damaged. The scan now passes over the length that a bad record states, unless the checkpoint covers that record.
After a power cut, a flipped bit in that length could hide flushed entries. So the scan first looks inside for the header of the next entry. If the checksum fits the bytes up to there, the length is what was damaged, and nothing is passed over.

**One part stays open.** A power cut may keep the text and lose the page with its record's header. That loses nothing, but a lone voter then needs `abreast recover`. A secret in each checksum would close it. That was not built:
it needs a new format of segments, and a second place for the secret, since a bad first page would otherwise hide the whole segment.

## Test

`SegmentLogTest.aTextInATornEntryIsNotTakenForTheLog` and `aTextInATornEntryProvesNoFlush`. `aFlippedLengthHidesNoFlushedEntryAfterAPowerCut` guards the second fix.

## Cost

A log whose `end` file is lost as well counts as damaged, though its checkpoint covers the bad record.

After a power cut, a record of the last seconds whose length has grown, and which has other damage too, passes for a torn one. Any damage to the very last write already did.
