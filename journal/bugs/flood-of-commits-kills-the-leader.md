# A flood of large commits runs a voter out of heap

## Who found it

The tester of the core, a model.

## How it showed

Five writers of 15 MB killed a voter with 512 MiB of heap, and 100 writers of 1 MB one with 256 MiB. Two runs at 1 GiB held.

## Cause

By reading: the bounds of `Forwarder` and `Batcher` are fixed, whatever the heap, and commits that other nodes pass on are charged to nothing.

## Fix

**None was tried; it is a known issue.** To try: derive both bounds from the heap and the number of voters, and always admit one commit.

## Test

`testing/known-issues/staying-up/flood-of-commits-kills-the-leader.js` shows it.

## Cost

None.
