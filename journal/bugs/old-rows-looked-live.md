# Old rows looked live in an overload

A client takes a lagging group for live at an `alive` or a push that comes 1.5 s after the last notice. A node sent notices a second or more apart, and broke the silence between them with `alive`.
So a hitch of 0.6 s, in the node, the network or the client, made a group live that was seconds behind, until the next notice. We had blamed the fault suite's own reading thread, which only supplied the hitch.
A Java client that printed each live state over 6 s old showed 20 in one overload, and 185 in another. The checker allows 3 s after a notice, so it saw few of them.

- A lagging group now has a notice within 0.1 s before each push, each `alive` and the answer to a probe. `WatchTest.whateverCouldMakeALaggingGroupLiveComesRightAfterANotice` checks it.
- A program that had stood still took a first snapshot or an `alive` that had waited in its socket for new. After 2 s without a message, both clients now mark their groups stale until a probe comes back. A protocol case checks it.

The checker is unchanged. It still can't see a pause of its own process, and blames a node for one of over about 2 s.
