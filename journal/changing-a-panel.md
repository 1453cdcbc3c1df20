# Changing a panel

With 4,000 changed panels and 400 new consoles a second, the slow lanes of the control room took 2.2 cores, and the aim was 0.8. **The changes here don't reach that.**
They take two fifths off what a changed panel costs besides its first evaluation. That evaluation is most of the rest, and is left to [row views](row-views.md) and [the copies of hubs](changed-edges-of-hubs.md).

## Where it went

These are samples of 2 ms, over 15 s on one of four nodes at 20M edges. All three workloads were overloaded, so only the shares mean much.

| | Control room | Help desk | Arena |
| --- | ---: | ---: | ---: |
| The slow lane | 4,166 | 7,601 | 11,281 |
| evaluating | 1,822 | 3,486 | 8,015 |
| resolving, planning and fingerprinting | 884 | 826 | 736 |
| adding watches | 343 | 219 | 253 |
| closing views | 246 | 304 | 287 |
| sleeping and waking | 227 | 113 | 119 |
| scanning history for missed changes | 0 | 1,689 | 1,020 |
| Modifies, on the sockets' threads | 536 | 480 | 363 |
| Starting and ending groups, on the coordinator | 239 | 204 | 183 |
| Looking for open cuts, on the coordinator | 206 | 158 | 95 |

A modify of one panel opened a second group of all eleven. It hashed all their texts, weighed them twice, encoded their names twice and checked each against the definitions. It then joined and left every view.

## What changed

- **A name is resolved once** for each kind of caller, until the definitions change. A later member only has its values checked and bound.
- **Known members are planned on the socket's thread.** That saves two hand-offs. Anything new, large or faulty still goes to the slow lane, and so does a group whose definitions have changed, since those come all at once.
- **A fingerprint is a sum** of one digest for each member, so a modify adds and subtracts.
- **Only the new members are tried, and the group then changes in place.** That takes the coordinator two turns where it took one. One turn would have needed it to encode rows, or to undo a change that proves too large.
- **Starting groups no longer cause a look at all views.** Under churn some group is always starting, so that look had held the coordinator for about 2.7% of the time. It now looks at the starting groups alone.
- **A turn is bounded by the members that join.** It was bounded by 64 groups, so turns of 60 ms could not keep up with 1,100 starts a second, and each modify would now have counted twice.
- **Dropped views are closed together**, at the next tick at the latest.
- **Plans that no view runs are kept by last use.** Their room used to be taken by the newest plans, most of which were running anyway.

We replayed the control room's 20M edges on one thread, with 1,500 consoles, 1,000 modifies, 100 new consoles and 1,000 commits a second. The old and the new build ran side by side, once. Neither had row views, or the last bound and the order of plans.

| | Before | After |
| --- | ---: | ---: |
| A modify, µs and KB | 250, 41 | 193, 30 |
| its samples outside evaluating, watches and encoding | 2,048 | 1,225 |
| in resolving and fingerprinting | 814 | 296 |
| in accepting and pushing | 386 | 192 |
| on the coordinator | 437 | 413 |
| A new console, µs and KB | 2,752, 408 | 2,637, 391 |

One thread pays for no hand-off, so it shows none of that gain. The second turn takes back what the coordinator saves. We did not time the changes one by one, nor the order of plans on a node that was short of room for them.

We also ran one real voter at an eighth of the size, with tokens and TLS, on four cores with the generator. These are single runs, of the same two builds. With one node nearly every view exists already, so they show the rest alone.

| Samples in 12 s | Control room, before | After | Arena, before | After |
| --- | ---: | ---: | ---: | ---: |
| The slow lane, without the generator's reads | 537 | 102 | 792 | 187 |
| The sockets' threads, for modifies and openings | 232 | 241 | 320 | 395 |
| The coordinator, for starts, ends and open cuts | 175 | 60 | 210 | 91 |
| All three | 944 | 403 | 1,322 | 673 |
| 5,000 consoles connect to the cold node, s | 17.3 | 14.7 | 17.6 | 14.0 |

Connecting there is probably bound by compiling, and the control room was overloaded in both runs.
At full size, with row views and other work as well, one run had the control room's slow lanes at 0.94 cores, and all 40,000 connected in 7.8 s. **The help desk's still took 4.5 cores, and 22 s.**

## What failed

**Letting a dear view outlast more changes while it is unused.** One goes after 16 changes, whatever it cost. We allowed one for each 32 units of its first evaluation, and had panels come back after 4 s on average.
The arena had 38 evaluations of over a slice either way, and the help desk 100 in place of 106, with 6% more watches to sift. It is in the history as "Let a dear view outlast more changes while it is unused".

**Sharing plans between the help desk's 10,000 texts.** We had thought that they differ in literals, which share a plan already. They differ in properties, conditions and orders, and a plan rests on each property's statistics.
Planning is flat: 42% is the plan that shares nothing, 31% tuning and 14% the search for parts. We built nothing.

**Running cheap first evaluations on the coordinator** was not built either. It would put a quarter of a core on the one thread that all pushes wait for, and a first evaluation may wait for a hub's lock.

## A slower tail that we could not trace

At full size and in overload, a changed panel's p99 had gone from 211–273 ms in 0.9.3 to 463–540. The new checks of coverage, with all else that resolving had gained, are under 4% of the slow lane, and planning indexes ahead 0.1%.
At an eighth of the size, on two nodes that shared four cores with the generator, 0.9.3 had 981 ms and the later build 776, in one run each. So we could not bring it about.

Two causes remain possible. A collapse that lets more commits through has longer turns, which met the bound of 64 groups. And [quiet loans](quiet-loans.md) send more shared views to the workers, so a cut that awaits one takes a round trip, and a new group always opens a cut.

## The floor

A modify to a view that exists must read one request, hash about 100 bytes, look up one view and write one push. At 300 ns a cache miss, we estimate 15 µs besides the socket. It takes about 90 µs on one thread.
No step of that is over a quarter of it. On a node, the same few lines of code take several times as long as in a loop, probably because they have left the processor's cache.
