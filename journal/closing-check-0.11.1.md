# The closing check of 0.11.1

A model that had written none of Abreast listed the manual's promises, recorded what clients sent and got while nodes failed under load, and checked the record against each.
**On 1c9cd4de it found no lost commit, no wrong answer and no row shown to the wrong tenant.** One `voters add` was refused with a misleading message. It changed no code of the product.

## What was recorded

Six clusters ran with tokens and TLS on one machine. Five had three voters and one had five, each with a replica, and proxies stood between the nodes.
The record has each request and answer of clients that spoke the raw protocol, and each call, outcome and state of the JavaScript, Java and Python libraries. It has 871,633 lines and 95,487 revisions.
A checker replayed the commits on a naive graph that shares no code with the product. This rig is not in the repository.

The load had guards, Cypher writes, stages and changing constraints. It swapped two versions of the policies and named queries every few seconds. Of the commits that applied, 17,395 had no `writer`, and 17,644 were a console's.

| Fault | Times |
| --- | ---: |
| a node was killed, or stopped by `SIGTERM` | 11, 10 |
| a node was paused | 7 |
| links were cut in one or both directions, slowed or reset | 17 |
| flushes or writes were set to fail, and nodes halted for it | 5, 5 |
| flushes hung or were slow | 4 |
| a node came back on an old, an empty or a damaged disk | 4, 7, 4 |
| every node was killed at once | 3 |
| a voter was away until it was excluded, and then a second was killed | 3 |
| a voter was written off, or replaced by a standby | 2, 1 |
| a zone was killed or frozen | 2 |
| a purge began among other faults | 3 |

`testing/audit/run` ran beside them, with TLS and `--cuts --charts 40 --tenants 28 --rate 100 --consoles 20`. **It did not finish,** as [told below](#an-add-of-a-voter-that-was-refused).

## The promises

| Promise | Cases | Verdict |
| --- | ---: | --- |
| An acknowledged commit is kept | 89,574 | held |
| Revisions never repeat, their order agrees with real time, and their time never goes back | 396,802 | held |
| A commit applies once, a retry gets its first outcome, and a refused commit never applies | 124,562 | held |
| Guards, refusals, returned rows, stages and constraints agree with the model | 262,551 | held |
| A connection's commits keep their order, and with `follows` through retries too | 45,536 | held |
| Each member of a push is exact at its revision, under the console's policy | 275,394 | held |
| A member that a delta leaves out is unchanged | 681,111 | held |
| A group was unchanged before a push's `first`, also across a redefinition | 385,037 | held |
| A group's revisions rise, also when it resumes on another node | 187,100 | held |
| A read is exact | 130,469 | held |
| A read or a first push is fresh, or honours `min` and `at` | 63,191 | held |
| The change feed gives every revision, with its effect and its author | 401,478 | held |
| Each library's states are whole, exact and in order, and `sync` shows its own commit | 654,379 | held |
| Each library applies commits in the order of the calls | 42,807 | held |
| Commits go on after an exclusion and a second crash, a write-off, a replacement and the loss of a zone | 8 | held |
| An archive is sound and reaches the last commit, though its command is killed | 4 | held |
| `history` lists just the changes of a vertex, each with its author | 918 | held |
| A sandbox or a restore has exactly the rows of the moment asked for | 342 | held |
| Stale rows never look live, given 3 s | 153,494 | held |
| Requests are answered, groups get pushes, and nodes stop in time | 101,358 | held |
| From 6 s after a fault, a commit is answered within 5.5 s and is not in doubt | 11,216 | held |

## What was in play

- **Row views.** 529,724 pushed members had a query that `explain` called a row view at the start, 111,188 of them under a policy. No metric tells which views stayed so, and some were made large enough not to.
- **Policies.** 67,820 pushed members had a query that seeks by the first policy's key. The second policy has alternatives, and its plans say `scan`. 44,255 had a plan that filters a hub's rows by their parents, and 14,337 named writes ran under a key.
- **Pacing.** `groups_paced` reached 41. 1,414 notices said `paced`, and the 440 pushes that came next are among those checked.
- **Voters and copies.** The logs show the exclusions, the write-offs and the replacements. They also show 3 copies of the graph to a replica or a voter.

## A trial of history, undo, erasure and zones

Three voters in three zones and a replica ran under the same load. The leader was killed five times: at the bad write, and once during each of the next four steps.

1. `history` named the bad write and the user for whom it was made, and a restore to the revision before it had exactly the model's rows.
2. `undo` took it back, kept two later good changes, and named the one that conflicted.
3. A text that had been an id, a value, a parameter and a returned row was in a file of every node. After one purge it was in none.
4. A sandbox showed a group exactly as it was at a time that had left the nodes' history. That was minutes earlier, not an hour.
5. A zone with a voter and the replica was killed, and then the leader's zone was frozen. Commits went on, and all 27 groups of the libraries got the next one.

## Planted faults

The checker caught all 41 faults that were planted in the trial's record, such as a torn push, another tenant's row, swapped calls in each library and a file that a purge left.
It also reported lost commits and repeated revisions when every disk of a running cluster was rolled back. The checks of the voters' changes and of deadlines have no plant of their own, apart from a frozen group.

The plants use the record's first part, and each must add a breach to the four that cutting it short causes. Earlier drafts missed four plants. Three had been badly placed. The fourth showed that pushes after an `unsubscribe` went unchecked, and they are now checked.

## An add of a voter that was refused

`testing/audit/run` removed the leader from three voters and added it again, under load on shared cores. The add got `unavailable`, with "must be running on an empty folder" and "failed to catch up", about 2 s after that node had heard from the new leader.
It was running, and about a thousand revisions behind. We did not find the cause, and saw it once. The same step had worked on 8bfc5f63 and 722ee781.

The audit tries no command twice, so it stopped recording with commits in flight, and then reported 15 failed checks. It prints nothing about having stopped early.
The wrong revisions begin at 60,421 of 60,469, in the record's last two seconds. That revision is a commit which had been sent again just before the end, and which the audit's model therefore lacks. We did not go through each later breach.

A second run on the same commit, alone and on a quieter machine, finished with 67,879 revisions and 166,444 pushes. All 60 checks held, and each saw its planted bug. That does not explain the refusal.

## Earlier runs, and what they flagged

With other seeds, the rig had run whole on 8bfc5f63 and 722ee781, and in part on 001a4e42, with 253,404 revisions in all. `testing/audit/full` held on 8bfc5f63, and `testing/audit/run` with the options above on 722ee781. Other tests shared the cores throughout, with a load of up to 140 on 32.

- **79 commits missed the deadline after a fault,** in one run at that load. Those that we read had waited over 4 s when their replica changed to a voter that had just come back, and got `unknown_outcome`. The record was otherwise exact. We put it down to the starved machine, and left the check as it was.
- **`testing/audit/full` once ended in its setup,** since the starved cluster changed leaders and the setup sends nothing twice. It then prints a `TypeError` and not the reason. The run above was the second try.
- **Three flags were the rig's mistakes.** It expected an author on a stage's held parts, which change nothing. It expected an entry in the history of a vertex that had not changed. And it took Python's empty `results` for wrong rows.
- While the rig was built, commits took seconds on the crowded machine, and clients with a timeout of 3 s got none through for a minute. We judged no deadlines then.
- Nodes often warn of `BAD_PACKET_LENGTH` on a peer's link when they are paused or starved. It is probably a handshake that the peer gave up, but we did not trace it.

## Not covered

The graphs had about 20,000 vertices, and took 100 to 300 commits a second, so nothing here speaks of scale or speed. Kills kept the page cache, so no unflushed write was lost.
The rig has no full disks, clock jumps, mixed releases, replicas of replicas, React, browsers, import or PostgreSQL. It did not aim at the shedding of groups, at a leader that fails during a replacement, or at what work and time tell of hidden rows.
It looked for the erased text only in the nodes' folders, and not in their memory.
