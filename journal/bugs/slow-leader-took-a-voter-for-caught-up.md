# A leader with a slow disk took a lagging voter for caught up

Before a change of the voters, a leader waits until enough of them hold its log. It compared them with what its own disk had flushed, though its followers may have committed more.
So it could remove a voter while one that stayed lacked committed entries. Raft's joint configuration still kept those entries, and we saw no loss.

`VoterChangeTest.aVoterThatAnswersButLacksTheLogDoesNotMakeUpForOneThatIsRemoved` failed once for this on an overloaded machine, where the leader had flushed nothing yet.
With a pause of 0.7 s put before each append, it failed again, and passed once `ChangeChecks` took the end of the log from JRaft's memory. No test holds a leader's disk on purpose.
