# A listing of the constraints could be watched, but could not be a guard

## Who found it
The tester of pending commits, a model.

## How it showed
An `unchanged` guard on a member with `SHOW CONSTRAINTS` was refused as `unsupported`.

## Cause
Only one of the two forms of `Caller.resolve` expanded the listing, and commits used the other.

## Fix
Both expand it. The guard is then treated like one on a name: the log applies the commit only while the definitions are the same, and knows a resend by the request as it was sent.

That alone would be wrong on a graph with no definitions. Their revision is then 0, which the log does not check, and a resend after the first constraint would get `seq_reused`. Such a commit names `NEVER_DEFINED`, as a `define` does. No format changed.

## Test
`CommitEncoderTest.aGuardOnTheConstraintsHoldsForThoseOfItsRevisionAndKeepsItsOutcome` failed before.

## Cost
Below feature level 8, which brought constraints, such a commit waits for the upgrade. These guards count towards the limit on those with names.
