# Two old disks of five lost a commit that three had acknowledged

## Who found it
The tester of suspected losses, a model.

## How it showed
One old disk led alone. The other got a barrier from it, and voted while the only holder of the commit was cut off.

## Cause
A barrier was taken from any voter that said that it led. From an only voter, it proves nothing about a larger cluster.

## Fix
An only voter is never asked for a barrier, since it [takes no other voters](../refused-changes-of-voters.md). Comparing epochs was not enough,
since an emptied voter has none.

## Test
`testing/spec/minority.pml` with `TRUSTS_LONE_BARRIER`, and `LoneVoterTest.itsBarrierAdmitsNobody`.

## Cost
An only voter of an earlier release can't add a newcomer of this one whose list names a node that is down.
