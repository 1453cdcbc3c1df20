# The sieves of one view shut out every other client

## Who found it
A tester of the changes to views, a model.

## How it showed
A group had a sieve for each of 10,000 depots, with the spans of a list of 60 values. They filled the room of a node with 256 MiB, and every other client's new group got `overloaded`. No release had this.

## Cause
[Sieves had begun to count](filters-with-lists-ended-the-node.md) for the node, but for no view and no client, so nothing stopped the client that held them.

## Fix
A sieve counts for the view that takes it while it has no payer, and so for that view's client. It still counts only once. A view whose sieves alone pass a member's limit gets `too_expensive` once the node is three quarters full.
We did not apply that limit on an idle node, where such a view does no harm, and where an exact limit might tell how many hidden rows it has read.

The boxes under which watches are filed had the same fault: nine groups with a list each, on the same 2,000 depots, took 175 MB. Once filings take half of the room, a new entry gets one box that holds everything, and its region is tested for each event.

## Test
`IsolationTest.aViewWithALargeSieveForEachRowLeavesRoomForOthers` and `viewsWithListsOnManyKeysLeaveRoomForOthers`.

## Cost
The group above is now refused, though 0.11.1 served it by not counting it. A sieve whose payer has left while others hold it still counts for the node alone.
Each change of a key visits all the entries that were filed on it while there was no room. We have not measured that.
