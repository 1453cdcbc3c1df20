# A bad sector stopped a voter at every start

## Who found it

The tester of the operator's tools, a model.

## How it showed

With one sector of a checkpoint that gave `EIO`, the voter exited at each start without naming the file, and `recover` kept nothing. On a leader, the same sector kept a follower from ever catching up. Zeros in that sector were mended at once.

## Cause

Only wrong bytes counted as damage, and a real disk reports damage by a failed read.

## Fix

A failed read of a checkpoint, the log or a replica's blocks is damage. The log is read a page at a time, with zeros for a page that fails. Our first fix did so for every file, [which lost data](passing-read-error-empties-only-voter.md). A bad sector in one of the small files, such as `identity` or `raft/vote`, still stops each start, but the message names the file.

## Test

`BadSectorTest`, in which a folder stands for a file that opens and can't be read. A real `EIO` in a checkpoint, the log and a replica's blocks was tried only by scripts, through a preloaded library.

## Cost

A start reads the log in pieces of 4 KiB; not measured.
