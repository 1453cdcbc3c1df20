# The manual chose a deposed leader's folder over a later leader's follower

## Who found it

The tester of a fix, a model.

## How it showed

A follower had logged 20 acknowledged commits of a new term, and had not heard that they committed. Its confirmed commit was the same as
that of the deposed leader, whose log was longer and so was chosen. Folders of 0.3.0 need no race for this, since they have no witness.

## Cause

Nothing printed or compared the term in which a log ends.

## Fix

`recover` prints that term, and the manual orders folders as Raft orders candidates: by term, and then by length. `--holding` still comes
first. A replica has term 0, which is right because a voter that passes `--holding` has all that any replica has. The term is an order and
not a second ground for refusal: an entry of an old term can commit after a later term has come and gone, and then both folders would be
refused.

## Test

`RecoveryTest.aLaterLeadersLogHasAHigherTermAndAReplicaHasNone`. The tester's script applies the old order, so it was replaced with one
that applies the new one.

## Cost

The operator has one more number to compare.
