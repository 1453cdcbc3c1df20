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
