# Serving only from feature level 10

## The problem

Any release could share a cluster with any other. An upgraded node therefore had to guess from a query's text whether an old level would decide it wrongly, rehearse statements, hash numbers in two spellings, and read feed messages of many lengths.
That still left six known issues, since a node of the old release let everything in. [One of them](bugs/level-two-guard-disagrees-with-read.md) has a proof that no code in the new node can close it. CI built seven old releases to watch them.

## The decision

A node works only with peers that can follow level 10, and serves only from that level on. Older clusters upgrade by a full stop. The replay of old logs is untouched, and Raft settles their uncommitted tails before the level rises.

- **Voters.** The status of a voter below level 10 reads as a refusal. Every way of admitting or adding a voter needs a status, and a stop token now does too. So one upgraded voter among old ones waits, and can go back to its release.
- **The level.** A leader raises it to at least 10 even if a voter is silent. Otherwise a voter that died just after the full stop would stop all commits.
- **Clients.** Below level 10 a node is not verified, feeds no replica, and gives commits no route. That is one test in `Feed`, which every commit passes on its own node and on the leader.
- **Replicas.** A parent refuses a replica that names a lower level, or whose messages end early.

## What was hard

A replica can't tell a parent of 0.9.1 from one of 0.9.3, as their messages are the same. Its own graph doesn't help either: it learns of a rise only with the next revision, and an empty one takes itself for the newest.
So a new parent now names the level when it accepts. Under one that doesn't, a replica that is unsure sends an empty commit that needs level 10. A cluster of 0.9.3 makes a revision of it, and an older one makes none.

| Option | Why not |
| --- | --- |
| A new version in the handshake | 0.9.3 would refuse it |
| Ask each dialling voter for its status before serving it | Voters ask each other things before their disks are open, and a link that works one way would stop working |
| Wrap each commit in an envelope for level 10 | The envelope's level also decides a commit's layout |
| Have the leader make a revision at the rise | It would change the revision of every upgraded cluster, and 0.9.3 doesn't do it |
| Move replay to a frozen older build | It would free the evaluator from old rules, but needs history or committed jars to build. Not tried |

An old voter that starts after the new ones have been admitted is not shut out of Raft. It stores the entries, and halts at the first of level 10 with the advice to upgrade it.

## The scripts

Many scripts needed 0.7.0 or 0.3.0 only to make folders that later releases refuse to make. They now unpack recordings. A voter's folder holds its address, and scripts run side by side, so the proxies of `network.js` have fixed ports, and each script has loopback addresses of its own.
Scripts that need an old follower or a large old folder still build their release, but not in CI.
