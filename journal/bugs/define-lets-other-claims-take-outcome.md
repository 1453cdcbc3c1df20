# After a change of definitions, other claims got a commit's outcome

## Who found it

The tester of a fix, a model.

## How it showed

One subject booked for a carrier, and the definitions were stored again. The same request, writer and seq under another carrier's token got `committed` and the first carrier's rows. No release had this.

## Cause

The table of outcomes kept one hash of all the claims used, and so could compare them only under the same definitions.

## Fix

An outcome keeps a hash of the name and the value of each claim that it used, and a commit carries those of all its token's claims. So the first attempt's claims are compared whatever the definitions use now. Comparing only when both use the same names was considered, but would have left the hole open after a rewording or a removal.

## Test

`CommitEncoderTest.aRetryNeedsTheClaimsThatItsFirstAttemptUsedAndNoOthers`.

## Cost

A commit with names and a writer takes 16 bytes of the log for each claim of its token, and 16 more, there and in the table of outcomes, for each that it uses. Speed was not measured.
