# Two slow uploads of one subject closed each other for ever

## Who found it
The tester of a fix, a model.

## How it showed
On an idle node with 512 MiB of heap, two tabs of one user each sent 3 MB at 100 KB a second. Each was closed after 10 s, again and again. No release had this.

## Cause
A subject that was past [its share](console-takes-all-turns.md) lost every connection that had held its part for 10 s, whether it was still sending or not.

## Fix
On that path a request is closed only if none of it has come for 10 s, and never once it is whole. Closing nobody would let a dead tab keep the subject's only turn.

## Test
`MessageMemoryTest.aSubjectWaitsForItsOwnUploadUntilThatStalls`.

## Cost
One reading of the clock for each read of a large request. On a heap under 768 MiB the two uploads still go one after the other.
