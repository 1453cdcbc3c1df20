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

## Test

`SegmentLogTest.aTextInATornEntryIsNotTakenForTheLog`.

## Cost

A log whose `end` file is lost as well counts as damaged, though its checkpoint covers the bad record.
