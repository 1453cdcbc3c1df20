# A search could wait for scratch memory while it held the lock of a census

## Who found it
The tester of a fix, a model.

## How it showed
By reading, and then in a unit test. If the thread with the overdraft needed that lock next, both stood still for 30 s, and the first got `overloaded`. No release had this.

## Cause
`Census.suspects` charged its work while it held its monitor, and a charge may wait for `Scratch`.

## Fix
It adds the work up, and charges it after it has let go.

## Test
`CensusLockTest`.

## Cost
None known. The count of steps is the same.
