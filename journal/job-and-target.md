# The job and the target

## The job

A control room shows several panels at once, and a dispatcher acts on what they show together. If "my
trucks" already has a reassignment and "my loads" doesn't, the screen shows a state that never existed.
So the job is to keep every console's whole group of queries exact at one revision, and fresh, while
commits land.

The number is the p99 of `fresh_ms`, with no violation. Once that is met, it is consoles for each core.

| number considered | why not |
| --- | --- |
| commits a second | says nothing of the consoles; kept as a second figure |
| time from a push's own revision to its arrival | a server that holds pushes back for a second, then sends the newest, would score perfectly |
| time from when a commit was sent | a stalled server delays the sending too, which hides the stall |
| the mean or the median | a console takes several pushes a second, so it meets its p99 every minute |

`fresh_ms` runs from when the earliest commit that a push reports was due. That needs the server to
name that commit, as `first`, and the bench to check that it does so truthfully.

## The target

The Tidewater load: 200M edges, 40,000 consoles and 30,000 durable commits a second, on 24 cores, with
a p99 of 25 ms. Three things make such systems fail, so all three are in the load at once: a commit that
changes most consoles, a few very expensive queries, and consoles that read slowly. Hot commits and
the tagged consoles are reported apart. Otherwise 24,000 pushes every 10 s, which is 2.6% of all of
them, would be the p99, and the figure would say nothing of the other commits.

## Choices in the generator

The load is specified by its effects, such as "a commit changes 2 to 4 groups". So the generator keeps a
model of which views each commit changes, and prints the count. A test compares that model with the
real queries, commit by commit.

| at 20M edges, 40,000 consoles, seed 1 | asked | written |
| --- | --- | --- |
| groups changed by a commit | 2 to 4 | 2.96 |
| the median console changes every | 3 s or less | 0.74 s |
| a hot commit changes | 60% of the groups, through 10,000 views or more | 24,000, through 12,001 |
| paths under an expensive member | 1M or more | 1.07M |

- **The fleet grows with the consoles, and history fills the other edges.** Scaling everything with the
  edges would have made a 20M-edge run touch ten times as many groups with each commit as a 200M-edge one.
- **New and delivered loads are not drawn by Zipf's law.** The hottest load would be delivered 100 times a
  second, and no key would live long enough to be hot.
- **Guards don't name the old truck.** Several writers reorder commits. One refused move of a hot load would
  then make the generator wrong about its truck, and every later move would be refused. Guarding on the
  owner or the status heals itself: 0.2 to 0.8% of the commits were refused in runs with 4 or 5 writers.
- **The expensive member is over loads, not routes.** No ordinary commit touches a route, so that member
  would have cost nothing after its first evaluation. A small graph has too few loads for a million paths,
  so there a planner covers each depot several times, by parallel edges.
- **Consoles go to nodes in turn,** so the two at one depot don't share their reroutes view. Placing
  them together would halve the nodes' largest cost, and real consoles can't be counted on to do that.

Writing 20M edges and 1.8M commits, compressed, took 10 s and 47 s of CPU on a busy 32-core machine.

One thing failed: checking the model against the naive evaluator. It scans every edge at each hop, and
had not finished 120 commits on 5,000 edges after five minutes. The test uses the real engine's one-off
reads, which other tests compare with the naive evaluator.
