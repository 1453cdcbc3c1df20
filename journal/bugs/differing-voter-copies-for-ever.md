# A voter that differed went unnoticed, and was then set aside twice a second

## Who found it
The tester of suspected losses, a model.

## How it showed
While it had only refused the last commit, it said that it was catching up. After one more commit it was set aside about 60 times in 30 s.

## Cause
A lower revision always passed for lag. And it copied the leader's old checkpoint, from which it decided the same log in the same way.

## Fix
A follower that has applied as much of the log as the leader, and has fewer revisions, now contradicts it. A leader that outvotes a follower
writes a checkpoint, and offers no older one meanwhile. If the log still reaches its first entry, the follower gets that instead. A voter
that differs a second time [stops](released-log-replays.md).

## Test
`DivergenceTest.aFollowerThatRefusedTheLastCommitIsOutvotedAndGetsANewCheckpoint`. With its trigger still unfixed, the script saw the voter
set aside once, and ready again.

## Cost
One checkpoint for each voter that is outvoted. Not measured.
