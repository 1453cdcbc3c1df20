# The expensive member

One group in a thousand has a member over a million paths. The others must not notice it, and its
own groups must stay whole and keep moving while commits keep hitting it.

## What we built

Nothing marks a query as expensive. Every advance has a budget, and can stop and go on elsewhere.
Past the coordinator's budget it moves to a worker, and past one slice there to the slow lane, where
long jobs take turns. The slow lane lets only one long job a thread into its pool's queue, so a read
or a first evaluation waits for one slice however many runaway queries there are.

A view's budget on the coordinator grows with its groups, because sending it away means opening a
cut in each of them.

Two problems showed on paper:

- Groups that subscribe at different times would each give a shared slow view a target of its own,
  for ever, and each target costs an advance. So when the cuts that await a view differ, they move
  to the node's revision. Each moves only once, or a group with two slow members could chase them
  without end.
- We first meant to keep slow views out of the watch index, and have each scan the changes itself.
  That costs every slow view every change, so they are indexed like the rest.

A shared part had the opposite problem. Every change to one global aggregate advanced all 10,000
views that filter it, and the retail workload could not keep up. Now only those whose threshold the
change crosses are advanced.

## Figures

20M edges, 10,000 consoles on two nodes, 15,000 commits/s, one 20 s run each, on a 32-core machine
with a load average near 50 from other work. Eleven groups have the expensive members.

| expensive members | others, fresh p50 / p99 (ms) | their own groups | `ack_ms` p99 |
| --- | --- | --- | --- |
| none | 3.3 / 32.6 | | 23.6 |
| one each | 3.5 / 31.0 | 3.8 / 23.2 | 22.4 |
| two each, from the same eleven views | 4.4 / 45.7 | 4.5 / 38.0 | 32.2 |

With one, the others are within the 20% that we wanted. The third run is not, but it has the same
views as the second and its acknowledgements slowed as much, so we suspect the machine. We did not
repeat it. At 40,000 consoles and 30,000 commits/s on an idle machine, the groups with the member
had a p99 of 25 ms, and the others 29. No run had a violation.

A later comparison at 40,000 consoles, three runs each on a machine that ran nothing else, is
[among the figures of 0.2.0](figures-0.2.0.md#the-expensive-member). So it was not only the machine: a second member with a view of its
own costs the others 26%. Each takes about 1.5 cores over the four nodes, and the hot commit's tail grows as the spare cores shrink.

Our wrong guess was that these groups would live in the slow lane. Only their first evaluation
does: after it a change costs what it changes, and a node moved fewer than ten advances a second
there in most profiles.
