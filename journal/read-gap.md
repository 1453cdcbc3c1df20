# Reading a stream of commits less often

## The problem

The control room takes about 19 cores of the rig, and may take 17. Its socket threads take 5.1, and their budget is 3.5. We profiled them with kernel frames, and counted each thread's turns on a core.
This is one voter with the arena's 5,000 consoles, 6,000 commits, 1,000 changes of panels and 100 new connections a second, on a busy machine.

| Work of the socket threads | Share, % |
| --- | ---: |
| pushes, of which half is the kernel's `send` | 26 |
| opening and closing connections, of which a third is TLS | about 30 |
| changes of panels | about 12 |
| `alive`, and the sweep of timers | 8 |
| decoding commits | about 7 |

The profile is flat: no Java method has 1% by itself. A push is one `send`, and wakes nobody in the node. What stood out was the number of turns. With three voters and few consoles, a sixth of all CPU went to sleeping and waking.
A writer that streams commits sends a few at a time, thousands of times a second. Each read wakes a socket thread, the feed's thread, the leader's feed and a decider, though log entries are 1 ms apart or more.

## What we built

A connection with at least 32 open commits is left unread for an eighth of the time that its last commit took, and for 2 ms at most. There is no gap under 0.4 ms, nor after a read of 16 KiB.
So a commit waits a sixteenth longer on average, by arithmetic, and a quiet cluster, whose commits take under 3.2 ms, does what it did. [Longer gaps between entries](longer-gaps.md) had left these reads alone.

## What it gains

A voter and a replica shared five cores, with two writers, 9,000 commits a second and 100 consoles. A build for this test slept 4 ms in each flush, so that commits took about 13 ms. They take 8 to 13 on the loaded rig.
**The gap was switched on and off every 2 s in one run,** and each cell is the mean of seven periods.

| Workload | Cores of sockets and feed, off | On | All but the JVM's and the slow lane, off | On | Turns a second, off | On |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| control room | 0.83 | 0.70 | 1.97 | 1.85 | 15,100 | 11,500 |
| help desk | 0.65 | 0.59 | 1.31 | 1.27 | 12,200 | 9,700 |

With no such sleep, commits took 2.2 to 3.1 ms, there was hardly ever a gap, and nothing changed. At full size it ran only together with other changes. The sockets took 0.1 to 0.3 cores less in three pairs of the control room and one of the arena, and the same in the help desk. That is no more than runs differ by.

A writer that keeps 64 commits in flight pays for it. With the slow flush it made 4,331 a second against 4,525. Without, it made 13,224 against 12,935, in a run that sped up throughout.
The peak rate of transfers on one voter was 151,000 against 153,000, in four periods each, which is within their noise.

## What gained nothing, or was not built

| Option | Verdict |
| --- | --- |
| Letting tasks wait 2.5 ms for the stand-in, and not 0.5 | It saved 450 turns a second, and no CPU: 0.66 and 0.67 cores of sockets in the control room, and 0.57 twice in the arena. |
| Writing peers' TLS records past Netty's pipeline | Not built. The pipeline is about a tenth of the feed's and Raft's network threads, which we put at 0.15 cores of the rig. |
| BoringSSL at the dialling end of a peer's link | Not built. The JDK's records are 4% of Raft's thread and 10% of the feed's, and BoringSSL can't take every key that a peer may have. |
| Asking for the disk's free space less often | Not built. It is 0.6% of a voter, and is what keeps a full disk from stopping the log. |
| A heartbeat in place of the `alive` that is due just before it | Not built. By arithmetic it saves 2,000 of the rig's 75,000 writes a second. |

## The hot commit

On one voter with 5,000 consoles and idle cores, the control room's took 72 ms. Its views ran for 24 ms on the low-priority threads, which meanwhile waited 91 ms for a core, and its pushes took about 40 ms of the socket threads.
When other programs crowded the same cores, it took 322. So we believe that the rig's 290 to 570 ms are a wait for spare cores, and changed nothing.
