# The one voter that differed had both right ones set aside

## Who found it
The tester of suspected losses, a model.

## How it showed
Two voters accepted a commit, and the third refused it and was elected. One of the two had yet to get the entry. The other was set aside,
then that one, and the commit was lost.

## Cause
Agreement was judged by revision. A follower that lacks an entry has the same head as a leader that refused it.

## Fix
A follower also says how far it has applied the log, and its agreement counts only from the index in dispute. A follower of 0.3.0 can't say,
so it doesn't count while a dissenter is ahead of the leader.

## Test
`DivergenceTest.aFollowerThatIsOnlyBehindDoesNotAgreeWithALeaderThatRefusedTheLastCommit`, in the simulation. The script also held while its
trigger, the hidden label, was still unfixed.

## Cost
Eight bytes at the end of each request for the leader's revision. A leader that has just started may wait up to a tick longer for its
followers. If a voter wrongly accepts a commit while the third runs 0.3.0, commits wait until one of those two is restarted or upgraded. Not
measured.
