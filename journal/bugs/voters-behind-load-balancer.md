# `voters add` and `remove` failed behind a load balancer

## Who found it
The tester of the operator's tools, a model.

## How it showed
With `--client-url` set to a balancer, the commands were told to ask the leader, at the balancer's address.

## Cause
Only the leader took the request, and the command sent it to the leader's client URL.

## Fix
Any node passes the request on to the leader, over a feed link of its own (`VoterChangeRelay`). The command also keeps to `--url` if that is the
leader.

## Test
`ReplicationTest.anyNodePassesAChangeOfVotersOnToTheLeader`.

## Cost
Two new messages between nodes. A leader of 0.4.0 closes the link on them, and the operator is told to ask the leader itself.
