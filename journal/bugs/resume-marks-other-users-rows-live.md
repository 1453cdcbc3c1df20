# A resume turned the previous user's rows live

## Who found it

The tester of the libraries, a model.

## How it showed

The user changed while the connection was down. With no newer revision, the old user's rows were live until the new snapshot came.

## Cause

The node left `revision` out of `subscribed` whenever nothing was newer, though the fingerprints differed and a snapshot was owed.

## Fix

When a push is owed, `subscribed` names at least the revision after the one held, which is the earliest that the push can have. Clients of 0.3.0 already stay stale on that.

## Test

`ResumeTest.anotherFingerprintOnAQuietClusterGetsASnapshotAtANewRevision`. A protocol case pins the clients' half, which was right already.

## Cost

None expected, and not measured. No format changed.
