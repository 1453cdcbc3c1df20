# Old rows looked live in an overload

## Who found it

A tester of overloads, a model, on the unreleased 0.10.0. Release 0.9.0 has the same faults.

## How it showed

A Java client that printed each live state over 6 s old showed 20 in one overload, and 185 in another.
The fault suite's reading thread was blamed at first, but it only supplied the hitch.

## Cause

- A client takes a lagging group for live at an `alive` or a push that comes 1.5 s after the last notice. A node sent notices about a second apart, and `alive` between them.
  So a hitch of 0.6 s, in the node, the network or the client, made a group live that was seconds behind.
- A node could send `node_lag` before its groups' notices. Any message ends the silence by which a client comes to doubt its groups.
- A program that had stood still took a snapshot or an `alive` that had waited in its socket for new.
- A group that lagged and was then ended for want of room still gave its lag as the reason why it was stale.

## Fix

A lagging group has a notice within 0.1 s before each push, `alive`, `node_lag` and answer to a probe. Unlike in 0.10.0, that notice goes even if the socket is full.
After 2 s without a message, both clients mark their groups stale until a probe comes back. They also show the refusal as the reason.

## Test

`WatchTest.whateverCouldMakeALaggingGroupLiveComesRightAfterANotice`, `SessionTest.aGroupHearsOfItsLagBeforeNewsOfTheNodesLagBreaksTheSilence`, and two cases in `liveness.json`.

## Cost

A lagging group gets up to ten notices a second instead of one, and each `alive` looks at the connection's groups. Neither was measured.
