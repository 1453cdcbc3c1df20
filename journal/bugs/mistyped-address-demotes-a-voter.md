# A voter with a mistyped address was ready, as a replica

## Who found it
A tester that followed the manual as a new operator, a model.

## How it showed
In a rolling restart, a voter came back on its own folder at another port. It answered `/readyz` with 200, so the operator stopped the next voter, and all commits stopped.

## Cause
A node whose address is not in `--voters` is a replica. Nothing compared that with its folder, which didn't even say whose it was.

## Fix
A voter notes its address in `raft/address`. A replica on a voter's folder is not ready until a leader shows that the cluster doesn't miss that voter: either its list lacks that address, or all its voters are ready.
The second way serves folders of 0.9.3, which have no address, and a replica that was seeded from a copy of a running voter. The same rule covers a `--voters` that lacks the node, which was briefly ready before it took its vote back.

To exit at the start would have been simpler, but only a leader knows whether the voter was removed while it was down. As it is, `voters remove` makes the waiting node a ready replica.

## Test
`FormerVoterTest.aVotersFolderAtAnotherAddressIsNotReadyUntilThatVoterIsRemoved`, and the test after it for a voter that was rightly removed.

## Cost
A removed voter whose folder has no address, and which has never run as a replica, is not ready as one while another voter is down.
