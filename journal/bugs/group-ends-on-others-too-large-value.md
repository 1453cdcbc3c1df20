# A group ends on a too large value that only other groups need

## Who found it
A tester of the last fixes to views and notices of lag, a model.

## How it showed
One commit gave a shared part a too large value, and took one user off that part. That user's read gave rows, but the group ended with `too_expensive`. Release 0.9.0 pushes the rows.

## Cause
Such a value is now `too_expensive`, so it reaches `Fallback.noteFailure`. After three failures, that ends the part's other views without trying them.

## Fix
**None; it is still a known issue.** It was found shortly before the release, and no fix was tried.
`Fallback` could leave such values out of its count, or count the work of its tries in place of their number.

## Test
`testing/known-issues/tenants/group-ends-on-others-too-large-value.js` shows the bug.
