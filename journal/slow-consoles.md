# Slow consoles and reconnect storms

## A cursor, not a queue

A console holds the versions that it was last sent, and its mailbox holds the newest cut. When its
socket has room, it gets the difference. A version knows its predecessor only by a token: a link in
either direction would let one stalled console keep every version alive. The cursor refers to no
snapshot, so a console that stalls for longer than the graph keeps history still gets one delta.

The first version sent no `lagging` to a full socket. The simulation then found a congested console
that showed a group 4 s old as live. Allowing one notice for each group whenever the socket drained
starved the pushes of a console with 300 groups. It is now one for each console.

## Storms

A first evaluation takes its revision when its turn comes, not when it was asked for, and only a few
are in the slow lane's queue at once. Otherwise each would come back seconds behind. The coordinator
takes at most 64 new groups in a turn.

A resume works out what the console holds by a second evaluation. While more than 64 groups are
starting it sends a snapshot instead, which halves the work of a storm.

## Figures

On an idle machine, 40,000 consoles connected to four nodes on 24 cores in 11 to 14 s, with a
`first_snapshot_ms` p99 of 130 to 220.

We killed a node about 10 ms after it had applied a hot commit: 4M edges, 12,000 consoles, 10,000
commits/s, three voters and a replica, one run each. The 32-core machine had a load average of 50 to
80 from other work, and the p99 of `fresh_ms` was 60 to 860 ms before the kill, so these show that it
works rather than how fast.

| killed | consoles that moved | all fresh after | longest gap in acknowledgements | violations | consoles lost |
| --- | --- | --- | --- | --- | --- |
| the leader | 2,963 | 2.9 s | 193 ms | 0 | 0 |
| the replica | 2,975 | 3.5 s | 74 ms | 0 | 0 |

The second misses the 3 s target, and what the other consoles felt was lost in the noise. Nearly
every console that moved got a snapshot. At the idle machine's rate of about 900 consoles a second
for each node, three survivors would need 3.7 s for 10,000, so we expect a miss at full size too. The
cure would be cheaper first evaluations, or a standby node that keeps a neighbour's views warm.

## Behind a proxy

The node took a full socket for the sign of a slow console. nginx and HAProxy read megabytes ahead of the client, so behind
them the socket never filled. Nothing merged, and no notice was sent.

| Option | Why, or why not |
| --- | --- |
| document small proxy buffers | A managed balancer has no such setting, and the default would stay wrong. |
| acknowledgements in the protocol | Clients of 0.2.0 send none. |
| a ping each second | With 40,000 consoles that is 40,000 more reads a second, nearly half as many as pushes. |
| a limit on the age of the oldest unanswered ping | A burst puts seconds of data on its way before any ping is old. |
| a ping every 8 KiB, and a window that follows the answers | Chosen. Every WebSocket answers pings, and a console with small pushes is pinged about once in 30. |

Only the last was built. The window is 16 KiB plus what the client received in the last half second. A console read 100 KB/s of
pushes that came to 200 KB/s, for 30 s, with 0.2.0's JavaScript client and the proxies' default settings, one run each:

| oldest rows shown as live | 0.2.0 | with the window |
| --- | --- | --- |
| nginx | 15.5 s, and growing | 0.7 s |
| HAProxy | 15.5 s, and growing | 0.7 s |

We got two things wrong. We first let every group's first notice pass a full socket, and a simulated console with 300 groups then
spent half of its link on notices. That now takes [over 2 s of lag](bugs/full-socket-hides-lag-past-3-s.md). And we sent pings without limit. A writer that pipelines 30,000 commits
has its pongs behind them, and Node's `ws` hangs up when 60 are waiting. At most 16 are now unanswered.

A browser shows nothing of a message until it is whole, so a long push looked like silence. We could have announced its size. But a
client would then have to guess the link's speed, and wait that long on a dead one. Parts of 8 KiB keep the 2 s rule for every message.

## A failed modify

A modify used to close the old group when its queries had been planned, so a member that proved too large ended them all. It is now
tried as a second group, until that has a cut whose new members fit a push. Modifies go one at a time, each with its own push,
because a refusal doesn't say which it means.

## Long deltas

Only whole members were encoded off the socket thread. When 16 consoles resumed a member of 90,000 changed rows, a bystander's slowest
commit took 575 ms. Any delta between distant versions of a long member now goes to the slow lane, and that took 49 and 54 ms in two runs.
The push also shrank from 5.8 to 4.5 MB, since it goes whole when that is shorter.
