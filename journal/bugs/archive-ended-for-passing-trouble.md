# The archive ended, or went on wrongly, over trouble that it could have passed

## Who found it
The tester of the archive, a model, before its first release.

## How it showed
- During a rolling upgrade it exited with `no such path` as soon as it asked a node of 0.9.3, though others could serve it.
- It exited with 5 when `abreast token ... > FILE` renewed its token, since the shell empties the file first.
- On a full disk it exited at its start, before `--keep` could free any room.
- If its newest blocks were deleted while it ran, it wrote on after a hole, and said that it was up to date.
- It refused the root of a new file system, because of `lost+found`.

## Fix
A node's refusal counts only if no other node serves the request. Every command keeps the last token that its file held.
Opening the folder needs no room, and `ArchiveWriter.resume` finds the end after retention has run, and again if the files have shrunk.

## Test
`ArchiverTest`, `ConnectionOptionsTest` and `ArchiveFilesTest`.

## What is left
The newest span is never deleted, so `--keep` frees nothing in an archive that has only one.
