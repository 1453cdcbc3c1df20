# Removing a voter stopped commits while another was copying

## Who found it
A later tester of the operator's tools, a model.

## How it showed
One of three voters was copying the graph. `voters remove` of the healthy follower went ahead, and nothing committed for 27 s.

## Cause
The leader counted every voter that answered heartbeats as able to commit.

## Fix
The leader asks the voters for their status, and goes on once a majority of those that stay is whole and has reached the end that its own log had at
the start. It refuses after 3 s, and names the voters to wait for. The same answers give it their epochs, which it used to ask only of the leaving
voter.

## Test
`VoterChangeTest.aVoterThatAnswersButLacksTheLogDoesNotMakeUpForOneThatIsRemoved`.

## Cost
A removal waits for the status of each voter that answers heartbeats. Speed was not measured.
