# A group ended on a too large value that only other groups need

## Who found it
A tester of the last fixes to views and notices of lag, a model.

## How it showed
One commit gave a shared part a too large value, and took one user off that part. That user's read gave rows, but the group ended with `too_expensive`. Release 0.9.0 pushes the rows, and 0.9.1 has the bug.

## Cause
Since 0.9.1 such a value is `too_expensive`, so it reached `Fallback.noteFailure`. After three failures, that ends the part's other views without trying them.

## Fix
`Fallback` leaves these out of its count. Such a value is refused only once the evaluation has ended within its limits, so the try costs no more than one with a result.
A view that also runs away has another message, and still counts.

## Test
`SharingTest.othersWhoseValuesAreTooLargeDoNotEndAViewUntried` failed before.

## Cost and what is left
Each view of such a part is evaluated before it ends. A cheap view still ends untried after three others have passed the limits on work or memory.
