# How the load generator measures

The bench has to time 90,000 pushes a second on 40,000 sockets, to a millisecond, on cores that the
nodes also want. A process may open 20,000 files, and a fleet's consoles don't fit one machine.

## Where a push meets its commit

A latency needs the time at which the commit at `first` was due, which only the sender knows, and the
time at which the push arrived, which only the console's process knows. Three designs were weighed, by
estimate; only the last was built.

| design | cost |
| --- | --- |
| keep every sample, and join them at the end | 54M samples in a ten-minute run, over 1 GB in the processes being kept quiet |
| send each console process the table of due times, and merge histograms | 30,000 entries a second to each of 1,000 machines; and a hot commit's figures need every console, so they don't merge as histograms |
| stream 34-byte samples to the coordinator | 3 MB/s at full load, and one place that knows the definitions |

A push often arrives before its commit's acknowledgement, and some revisions are the cluster's own. So
a sample waits until every commit that was sent before its revision was first seen has an answer. No
timeout is involved, and a failover only makes the wait longer.

## Clocks

The usual round-trip estimate of an offset can be wrong in either direction. The coordinator uses only
the bound that one direction gives: a batch sent at remote time L and received at T shows that the
offset is at most T - L. The least such bound of the last one to two seconds can overstate a latency by
one quick trip, and can't understate it. Local processes go through the same code.

## Staying out of the figures

- Socket threads stamp and copy a message. Another thread polls for it every 2 ms, parses it and applies
  it. In a profile that second half was as large as the first (333 samples against 362), so doing both on
  one thread would have doubled the time to stamp the last push of a hot commit.
- The client library isn't used. It hands out an immutable state for each push, and has no hook for the
  time of the read.
- Commits are sent as the bytes of their line, behind a header. Only a line that might have a tag is parsed.
- The bench runs on ZGC, and reports how late a sleeping thread ever woke. On a machine with a load average
  of 40 to 85 that was 8 to 65 ms, which is why no timing from there is quoted as a result.

On that machine the bench used 1.0 to 1.2 cores for 165,000 to 186,000 commits a second, and 1.3 to 1.6
cores for 4,000 consoles at 10,000 commits and 22,000 pushes a second. The profile is flat: system calls,
WebSocket framing, JSON, and cache misses on each console's rows.

At 40,000 consoles the generator was still part of [the hot commit's figure](hot-commit.md#second-pass): 36% of a console
process was its collector, marking the rows that the consoles held. They now hold a 64-bit hash of each, which took the
generator from 3.9 cores to 3.3.

## Checks

Drawing pushes at random would spend nearly every check on the few consoles with a hot key. The bench
draws a console, and checks its next push, heartbeats included.

A wrong guess: that 30 checks a second are free. On the retail workload each one reads an aggregate over
the whole graph, and the node that served them used 5.4 cores while its peers used 1.8. The checker now
rests four times as long as it waited. The three nodes then used 2.3 to 2.5 cores each, and 522 checks
were made in place of 1,162.

Each kind of check has a test in which a stand-in cluster commits that fault.

A commit applied twice is not a violation here, because the bench can't tell it from another writer's
commit. It shows in `other_revisions`, and the fault suite is the test for it.
