# The client, and how it knows that a state is live

The problem: a console must survive any node, and must never show old data as live. The protocol says when a group
lags, but never that it has caught up, and a resume with nothing newer gets no push at all.

## Liveness

- **After a resume.** Going live on `subscribed` was the obvious rule. It shows old rows as live until the first push,
  which took up to 6 s in a run on an overloaded machine. Waiting for a push never ends on an idle cluster. So the client
  goes live on `subscribed` only if it holds the newest revision that any node has mentioned, `hello` included.
- **After a lag.** A timer of 1.5 s would turn a group live in the half second before silence is noticed. So the lag ends
  only when a message arrives 1.5 s or more after the last notice.
- **A slow listener.** The first version relied on the node, and that was wrong: socket buffers hold minutes of small
  pushes, and the node's notice waits behind them. Three fixes were weighed, and only the last was built. Comparing a
  push's `time` with the local clock fails when the leader's clock stands still. A ping each second adds 40,000 messages a
  second at full scale. Timing how long reading has been held back costs one counter.

## Moving

A commit that is refused stays on its node for 1.5 s, because during an election no other node can do better. At first
every node got that long. With the leader and two replicas cut off, a writer then paused for 6.5 s in one run. Each
further node now gets 0.3 s. `overloaded` never moves a writer, since moving sends all its commits again.

A new client tries one hinted node, for 0.5 s, while it keeps its first connection. So spreading costs nothing behind a
load balancer but that half second, and needs no setting.

## Decoding

Requests are read with Jackson's streaming parser straight into the model's records. A freight commit (231 bytes, 2.2
changes) took 1.7 to 1.9 µs of thread time on a shared machine, over 200,000 of them. At 300,000 commits/s that is about
half a core, spread over the socket threads, so no parser of our own was tried. The field's path is built only when a
request is refused, from the parser's own context.
