# With many groups on a slow connection, old data looked live for nearly 3 s

## Who found it

The tester of overload and limits, a model.

## How it showed

On a link of 100 KB/s with 32 groups, data that were 2.8 s out of date looked live. With 8 groups it was 1.7 s.

## Cause

With over eight groups, a full socket took one notice in all each time that it drained. The other groups were told only past 2.25 s of lag.
[An earlier fix](full-socket-hides-lag-past-3-s.md) had chosen that figure to fit the checker's 3 s, and not the promised second.

## Fix

A group that could look live is told at its next sweep, however full the socket is. That takes at most one notice for each push or spell of lag.
Only reminders are rationed, and each 256 bytes of pushes now earn one more. So they come each second unless they would crowd out the pushes.

## Test

`WatchTest.eachOfManyGroupsOfAFullSocketHearsOfItsLagAtItsNextSweep` and `manyGroupsHearOfTheirLagEachSecondWhileTheirFullSocketCarriesPushes`.
`aSocketThatCarriesNothingIsNotFilledWithNotices` checks the bound, and passed before too.
`testing/known-issues/clients/slow-link-spaces-out-reminders.js` shows what is left.

## Cost

By reckoning, reminders add up to a sixth to the bytes of a congested connection. Each push that has waited for a second also costs a notice.

This fix let [notices crowd out pushes](notices-crowded-out-pushes.md), and that entry says how it was changed.
A link that can't carry a push and a notice for each group within 3 s leaves longer gaps between reminders, though the groups stay stale. Only one notice for a whole connection would close them.
