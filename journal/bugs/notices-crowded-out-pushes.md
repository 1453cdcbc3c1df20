# Notices of lag crowded out pushes on a slow link

## Who found it

The tester of the fixes to views and clients, a model. A fault test showed the second cause. No release had either.

## How it showed

After five commits to 1,000 groups on a link of 30 KB/s, no group was live 90 s later. The link carried about 750 notices and 10 pushes a second.

`KnownWatchFaultsTest.hundredsOfGroupsOnOneSlowSocketAllKeepMoving` failed too. At first its socket was made faster, which only hid the fault. The test is now as it was.

## Cause

Both causes came with [the fix that tells each of many groups of its lag](many-groups-got-no-notice-of-lag.md).

- A notice for every lagging group went ahead of the answer to a probe. That made the answer late, so the client probed again.
- Each short push that waited a second for its turn cost a notice, and earned part of a reminder. These made the next turns later still.

## Fix

- Ahead of a probe's answer, only groups that could look live are told. Neither client ends a group's lag at that answer.
- The notices ahead of an `alive` that breaks a silence stop when the socket is full, and the `alive` is then left out.
- While a full socket carries pushes, news of lag needs room until the lag is 1.5 s. A push under 256 bytes earns no room.

The first try took a socket for moving only within 0.1 s of a push. A few notices made a longer gap than that, and all the others followed.

## Test

That fault test, and `WatchTest.aProbeBringsNoticesOnlyForGroupsThatCouldLookLive`, `noticesThatBreakASilenceStopWhenTheSocketIsFull` and `whileShortPushesTakeTurnsAtAFullSocketNewsOfLagWaitsHalfASecondLonger`.

## Cost

With over eight groups on a full socket, a group may hear of its lag half a second later. With 32 groups on 100 KB/s, data looked live until they were 2.0 s old, against 2.8 s in 0.9.0.
Where turns are over 1.5 s apart, each push still costs a notice. In 0.9.0 that began at 2.25 s.
