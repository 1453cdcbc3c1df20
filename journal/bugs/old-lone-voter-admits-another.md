# Two old disks of five lost a commit that three had acknowledged

## Who found it
The tester of suspected losses, a model.

## How it showed
One old disk led alone. The other got a barrier from it, and voted while the only holder of the commit was cut off.

## Cause
A barrier was taken from any voter that said that it led. From an only voter, it proves nothing about a larger cluster.

## Fix
An only voter is asked for a barrier just when it sends the asker its log, which means that an operator is adding it, and never if the asker
has a later epoch. The epoch alone was not enough, since an emptied voter has none. The first newcomer may now start Raft only when it is
added, which can take longer than JRaft waits, so the leader tries again while the newcomer answers.

## Test
`testing/spec/minority.pml` with `TRUSTS_LONE_BARRIER`, and `LoneVoterTest.itsBarrierAdmitsNobodyWhomItIsNotAdding`. `MembershipTest` adds
such a newcomer.

## Cost
If the only voter runs 0.3.0 and the newcomer's list names a node that is down, `voters add` may have to be run twice. Not measured.
