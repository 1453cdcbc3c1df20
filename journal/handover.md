# Handing consoles over

A rolling restart left consoles [stale for 3 to 4.5 s](failure-at-peak.md), against a target of 1. A stopping node closed a connection, and only then did another start to evaluate the group.
That other node had often just started. Each resume also read its old rows again, to be sent a delta, with up to a million units of work for each member.

| Option | Verdict |
| --- | --- |
| the stopping node sends its groups to a peer | Not built. Nodes talk only along the feed's tree, and the client chooses where it goes. |
| a node notes its shared views, and evaluates them when it restarts | Not built. It would put users' parameters on disk, and helps neither a private view nor a new node. |
| the client keeps the second connection as its own | Not built [at first](#the-client-keeps-the-forerunners-connection). It would save a handshake, but tokens, modifies and resumes would all need a second way in. |
| **a forerunner opens the groups, and the client then resumes as usual** | Chosen. Its rows are thrown away, so no promise rests on it. |

The client asks the old node to close, and doesn't hang up, so that its open commits are answered first. It asks for a handover in its URL, so a node never waits for an old client.
Two changes came with it. Reading old rows now has one budget for the whole node, of 200,000 units a second. A small node sends consoles away at 500 a second, in place of 2,000.

These are single runs of `ROLL=1 bench/run` on freight at 20M edges. The figure is the longest that a console was stale, as the first node stops and as the second does.

| Set-up | Build | First, s | Second, s |
| --- | --- | ---: | ---: |
| 5,000 consoles, 6,000 commits/s, three voters and the generator on four to five cores | 0.8.0 | 1.67 | 4.07 |
| | all three changes | **0.74** | **0.47** |
| the same with 10,000 consoles | 0.8.0 | 1.42 | 3.93 |
| | still at 2,000 a second | 4.08, and 1.51 with a core more | 2.35 |
| full size, on the 9 to 13 cores that other work left of 32 | all three changes | 3.54 | 7.82 |

**So the target is met only where the other nodes have time to spare.** Where they have none, a second connection and snapshot for each console add to their load, and the 4 s of a handover run out.
Full size has not run on a quiet machine, and the three changes were not timed apart. The bench's `fresh` percentiles mislead here: a snapshot's `first` follows the console's last push, which may be 4 s old.

A kill gets no warning, so none of this helps it. With 10,000 consoles on those cores, all were fresh 1.6 s after the leader was killed. A freeze was not timed again.

## Restarts that lose nothing

We also read the early readiness, the noted indexes and the later checkpoints of 0.8.0 for faults. The likeliest was an index that a restart and a query build at once, while the log is replayed.
Three voters with 260,000 vertices and two indexes were killed or stopped six times under writes, alone, in a pair and all together. None of 15,410 commits was lost.
All 631 reads by index equalled a scan at the same revision, and 211 of them were asked of a node that was not yet ready.

## A second look

A tester had 36 JavaScript clients make 14,777 commits and 38,971 modifies while three voters stopped: in turn, beside a frozen one, as the next was killed, and all at once.
No revision went back, no group was torn or stuck, nothing was lost, and no socket stayed open. The slowest stop took 4.3 s.
Under `--subject-connections 1`, consoles were stale for 1.1 to 1.5 s in a rolling restart, against 0.1 to 0.5 for other clients. The forerunner probably holds their one connection.

The `crowd` of `ShortRunTest` refuses and sheds nothing, since its nodes have about 50 groups each. One on six cores with `--voters=3 --replicas=0 --rate=800 --consoles=450 --overload-seconds=20`,
and `-XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=1` for the nodes, ended 1,167 groups and refused 5,676. No promise was broken.

## The client keeps the forerunner's connection

A rolling upgrade may cost 4,000 stale console-seconds, and each handover cost a console about 0.2 s. After the old node had closed, the client waited up to 50 ms, dialled, shook hands for TLS and presented its token, all on a node that was taking a crowd.
We had rejected keeping the second connection, but [clients behind a load balancer](bugs/no-handover-behind-a-load-balancer.md) later had to do just that. Now all do, with no wait. The forerunner therefore names the client's zone and key, which it had left out behind load balancers too.

Three voters with TLS shared four crowded cores, with freight's 3,000 consoles and 1,500 commits a second. Two of them were restarted in turn. The nodes had the same build in both runs, and only the bench's consoles differed. Each row is one run, with no violation.

| Consoles | Moves | Stale console-seconds | For each move, s | Worst console, s |
| --- | ---: | ---: | ---: | ---: |
| dial again | 2,479 | 1,095 | 0.44 | 2.3 |
| keep the connection | 2,496 | 314 | 0.13 | 0.7 |

The client still dials in two cases, both of which the first version got wrong.

- The forerunner's snapshots have yet to arrive. With a group of 2 MB on a link of 1 Mbit/s, the resume and a commit waited behind one, and the console was stale for 12.6 s, against 0.2 s after a dial. Behind a load balancer it has no such choice.
- The client has no token, because the old node has just refused it. The forerunner still has the one before, so a commit was applied as the former user.

A client that is asked to move on within the first second ends the forerunner's groups at once. It used to forget them, so if it then stayed, its node kept every group twice.

A gap remains, from the old node's close to the first push of the resumed group. Closing it would mean showing the forerunner's own rows, on which no promise rests today. We did not build that.

The recorder counted a forerunner as another client. It now gives the socket to the real client once that uses it, so resumes are checked as before, and the simulation covers a path that only scripted cases had reached.
One seed then failed, because the simulation noted a paused client's backlog under the wrong one of the two.
