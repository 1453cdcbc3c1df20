# An only voter with a damaged epoch file shut its replicas out

## Who found it
A tester of the core, a model.

## How it showed
It took epoch 1, and refused its replica, which had epoch 3.

## Cause
A voter gets a lost epoch back from its followers, and an only voter has none.

## Fix
The epoch is kept in two files, and a start mends either. Taking a replica's epoch was rejected, since that would hide a voter that was put
back to when it was alone.

## Test
`DataFolderTest.theEpochOutlivesDamageToEitherOfItsFilesInTurn`.

## Cost
A new file, `epoch-copy`, in the format of `epoch`.
