# Groups on a full socket went seconds without a notice

## Who found it

The simulation, when a change to the engine's tasks gave a scripted test another schedule.

## How it showed

Four lagging groups shared a congested connection, and one was told nothing for over 3 s. The client still showed it as stale.
Before the change to the engine, the same script failed for 11 of 40 other seeds.

## Cause

A full outlet took one notice each time that it drained, however many groups lagged. Giving that one to the group that had waited longest did not help.

## Fix

It takes one for each group, if the connection has up to eight. One with more still gets one in all, since eight crowded out the pushes of hundreds of groups.

## Test

`FoundFaultsTest.groupsThatTakeTurnsAtTheNoticesOfAFullSocketAllStayStale`.

## Cost

A few hundred bytes more on a congested connection, each time that it drains.
