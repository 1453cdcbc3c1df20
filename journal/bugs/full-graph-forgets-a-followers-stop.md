# A full graph forgot a follower's stop

## Who found it

The tester of the clients, the connectors and the operator's tools, a model.

## How it showed

The follower stopped at an attached partition, and the graph had no room for the cause. Once the partition was dropped, a restart said that the graph was ready.

## Cause

The cause makes the follower's vertex larger, and the follower gave up at `graph_full`.

## Fix

It then empties the bookmark's facts, which takes no room. A bookmark without facts needs a new copy.

## Test

`FollowLargeTest.aFullGraphKeepsAStop`.

## Cost

In that case only the first run's output names the cause.
