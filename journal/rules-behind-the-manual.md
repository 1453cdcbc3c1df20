# The rules behind the manual

## The problem

The pages on running a cluster, moving data and working on Abreast had 30,500 words. A model that tried the product from them met exceptions before tasks, and thresholds that no user acts on.
[An earlier attempt](the-manual.md) kept every sentence that stated a limit, and so cut almost nothing.

## The choice

This time a sentence stayed if a user would act differently for having read it beforehand. The others went one of three ways:

- **A message says it when it matters.** We listed the messages and the help of the import, the follower, the upgrade file, recovery and a waiting voter, and compared them with the pages. Nearly every refusal names its remedy, so the pages now give only the rule.
- **The code's comments say it.** That held for the kit's promises and for what each random test compares. The list of faults moved to the fault suite's package.
- **Only a maintainer needs it.** Those rules and figures follow, as they stood in release 0.11.0.

The pages now have about 17,500 words. Shorter sentences and denser tables would have saved more, but they are what made the pages hard to read.

## Shares of the heap

A node's budget is the heap's limit under G1, and two thirds of it under ZGC, whose references are twice as wide.

Under ZGC a busy node takes 256 MiB, 2.25 times `view_bytes` and room for three seconds of garbage, and at least 1.75 GiB. It holds another 1.5 times `view_bytes` ready for a burst.
While a third of the machine's and the container's memory is unused, it makes room for ten seconds of garbage, and takes at least six times the graph's size, up to half of the limit.
In a container, cached files count as used. The heap shows as shared memory, and is resident only once used. Used heap is given back after an idle hour.

In `view_bytes`, a character is one byte, or two if its text has any outside Latin-1. A boolean or null in a list is 8 bytes, and a very long value or table counts in whole pages.

Views get these shares of the budget:

| What | Its room | Past that |
| --- | --- | --- |
| all views | half | new groups are refused. From seven eighths, a client with over a quarter loses the groups that grow |
| one member, or one read's results | an eighth, or a quarter | it is ended |
| old rows of a console that is stalled or waits out its `every_ms` | half of what views leave, and at least a sixteenth | those that have waited longest get their changed members whole |
| old rows of a group that waits for a slow member | three quarters of what views leave, and at least a quarter | the last to wait end with `overloaded`, and the clients subscribe again |

On a nearly full node, long updates of large results run one after the other, since a view keeps its old rows meanwhile.
Reads and first evaluations get at most one thread for each 256 MiB of heap, or two. Updates get one for each core, but at most one for each 128 MiB, or four.

Messages get these shares of the heap's limit. The first four may total three eighths, so each is lower while the others are much used, down to an eighth of its size.

| What | Its room | Past that |
| --- | --- | --- |
| requests over 128 KiB that are being read | one for each 256 MiB, and at least two | the others wait |
| the beginnings of requests over 16 KiB | a quarter, or a sixth for those that take over 2 s | they wait. Past a third they get `overloaded`, and their connections are closed |
| unsent answers and pushes over 64 KiB | a quarter | a client that is due another gets `overloaded`, which ends a WebSocket |
| shorter ones, and parts of TLS records and short requests | a sixth | the connections that have not moved for longest are closed |
| a leader's entries that are not yet applied | a sixty-fourth | further commits wait |
| its entries that followers have not answered | a sixteenth | each follower gets more only once it has answered |
| commits that it keeps decoded for later queries | a sixteenth of the smallest voter's heap | those queries wait |
| commits on their way to the leader | that of all waiting commits | further commits get `overloaded`. One over 1 MiB that would take over 10 s to arrive gets `unknown_outcome` |
| outcomes for one node | a 128th | that node's commits get `overloaded`, or `unknown_outcome` after 10 s |
| outcomes for all nodes | an eighth | the link with the most is closed, and its commits get `unknown_outcome` |
| revisions for one replica | a 128th, and at most 8 MiB | the next ones are sent later |

While room for large messages is short, a connection that has held its part for 10 s is closed. A request that is still arriving makes way and goes on, if all such requests fit in a twelfth of the limit.
Otherwise it keeps its part for 60 s, or until one that comes twice as fast is waiting, and then gets `overloaded`.

## Limiting commits

A node is late when a quarter of its groups are over 250 ms behind. The leader sets a limit when one of these holds:

- A node or the leader's own queue is late, and for about a second a fifth more commits have come than the cluster has lately taken. The first 11 s of traffic on an idle cluster don't count as that.
- For 2 s, most nodes have been late, and one has been 3 s behind.

Some lag doesn't fall with the rate. So if the limit has not changed the lag for 5 s, its floor doubles every 10 s, until it refuses nothing.
So a hot commit, a short burst or one slow node at the usual rate gets nothing refused. Nor does a crowd of new consoles, which the nodes refuse first.
A connection that sends under half of an equal share is refused last. A large commit counts once for each KiB, but 50 commits a second always pass.

One late node can hold a surge to a quarter of its rate, but not below 70% of the usual rate. A node that stays late for 15 s no longer counts, and one with under 60 groups never does.

A node doesn't read a connection that has 8,192 open commits, or 2,048 with queries. So a loader, a burst or a backlog at the usual rate simply waits.
If a connection sends two fifths more than usual, and for 2 s its commits wait over half a second to be read, the node refuses those past that number.
Commits with `follows`, such as those of the client libraries, always wait.

## Shedding and placing consoles

A node first paces its costliest groups, whose pauses don't count here.

| For most of its groups | The node then |
| --- | --- |
| pushes have been 1 s late for 3 s, or 250 ms late while its cores are 90% busy | refuses new groups with `overloaded`, names the nodes that have room, and logs a warning |
| pushes have been 1 s late for 3 s, while its cores are at least 40% busy | also ends the groups that have come since it was last well, up to half of all each second |
| that has lasted for 5 s | also ends its other groups, costliest and then newest first, up to a quarter each second |

Time that the host steals counts as busy. A node that is catching up does none of this, and one that has just started may wait four times as long. It ends no group that only waits for a few shared views. It always has time for 100 groups.
If the late groups belong to fewer than ten clients, it ends only the groups of those clients, and takes up to 100 more groups from others. A client is a console's subject, or any other connection.
It stops ending groups once their mean lag is under 0.6 s. The clients mark an ended group stale, keep trying, and get it back within seconds of the load dropping. That is a forced resync.

In placing consoles, the leader's work counts half as much again. A stopping node keeps each console live for up to 4 s more, until another node has its groups ready, and after 12 s sends the rest away regardless.

## Warming up

A node whose graph has 250,000 vertices and edges warms up before it is ready, so that its first crowd meets compiled code. It serves made-up consoles and commits
from a scratch graph, on a port of loopback that no other program has a token for. That ends at most 15 s after the graph has loaded, or with the first real group.
With fewer than six cores, a ready node goes on until its first WebSocket, for up to 90 s on one core. After a crash, which leaves the file `running` in its data folder, 3 s are enough while other nodes serve groups. A node with under 512 MiB to spare leaves it out.

A node also notes its large indexes in `indexes.json` in its data folder. After a restart it builds them again before it is ready, for up to 30 s, so that no console has to wait for one.

## Checkpoints and files

A checkpoint is written at 62 MiB/s, in small flushes, and faster only to finish within another 12 s of log. A voter writes a checkpoint when the log since the last one is about as large as the graph (64 MiB at least), or would take
2 to 12 s to apply again. It keeps the log back to the checkpoint before. The leader also keeps what another voter lacks,
up to a quarter of the checkpoint's size or 64 MiB, so that a voter which restarts need not copy the graph. Most checkpoints are increments.

A node renames a small unreadable file, such as `raft/vote`, to `NAME.unreadable`, if a majority of the voters is intact without it and has a leader or is all up. Otherwise it names the file and does not start. It restores `identity` from `identity-copy`.

A replica is compared by digest. One that is too far behind for that differs if its last commit lies in one of up to 4,096 spans in which a voter applied none, by that voter's file `pauses`.
A wrong clock, a replaced voter or a release before 0.6.0 can hide this, so a replica keeps its old files whenever it copies the graph.

The node itself deletes only a `before-copy` folder, in a cluster of several voters, and only if digests prove that its graph holds all of that folder's commits.
The digests that come with a copy cover about a million log entries, so a folder from before a longer absence stays.

It deletes such a folder, with a warning, when a checkpoint or a copy would leave less than 128 MiB free, or when such folders take more than a
quarter of the free space. It goes by the free space that the file system reports, so under a quota that doesn't show there, delete them yourself.
It never deletes one that a command has opened. If those that stay fill the disk, its error names them.

A replica whose disk refuses writes has its newest commits only in memory. It waits for the disk before it takes a copy or starts afresh. If you stop it first,
it logs the revision that it could not store. Commits that wait for a slow disk take up to an eighth of the heap's limit, and those that it has refused a thirty-second.
Past that the replica goes on serving, and stores them with its next checkpoint.

Folders are compared by their digests. Each node keeps those of about its last million log entries in the folder `digests`, which takes up to 16 MiB.
They go back no further than the last checkpoint that the node wrote under release 0.9.0 or earlier, or a voter's last copy of the graph. A replica's copy brings the sender's digests along.

A voter's log may end in commits that no folder confirms, where the cluster has confirmed others, as on a leader that was cut off. The command drops them, and names the folder.
They can have been acknowledged only if a majority of the voters was put back to old disks.

A voter notes what its log led to in `raft/witness`, which may cover less after a power cut. Its proof for `set-aside` is `raft/applied`, which survives `kill -9` and a restart of the machine after a halt.

## The follower's doubts

A migration waits for a first copy of its tables, as for any reader. So that PostgreSQL never aborts a migration as a deadlock, the follower lets go of its locks if it can't get a further one
within half of `deadlock_timeout`, which must be the same for all sessions. It then tries again, and PostgreSQL logs an error for each try. Several tables that are all locked without a break can keep it from starting a copy,
and it then names the table that it waits for. A copy starts over if a table's large values stay locked for half a minute.
The follower publishes its tables under a name that begins with `abreast draft` until all are in, and its next start drops a draft that was left behind.

A user's edge with no key may have the type and the end labels of the follower's:

| Your edge has no key, and | What happens |
| --- | --- |
| a foreign key or a row of a join table comes to join the same vertices | it is the same edge, and is the follower's from then on |
| the foreign key's columns are properties, as in the default mapping | it stays, since the properties show which edge is the follower's |
| those columns are not properties | the row's next update stops the follower until you have removed your edge |
| its join table is truncated | the follower stops until you have removed your edge |

PostgreSQL does not report changes of schema, so the follower checks the catalog before each of its commits. No transaction applies with or after a change that stops it. To know that the database still has
the graph's history, the follower keeps its slot one transaction behind, and reads that transaction again each time that it connects.

- Where the catalog leaves a doubt about a partition, the follower compares rows, and applies nothing meanwhile. A migration of that table waits for it, as for any reader. It counts the rows of a new partition
  that already has some. After a `TRUNCATE` or another rewrite, it compares a partition's rows with the stream and the graph, unless an old row shows that
  it was only vacuumed. It also counts the table's rows in the graph, and waits up to an hour for that, whatever `--timeout` says.
  A vertex of your own whose first label is that table's then counts as a difference. So does an edge of your own that has no key, and the type and the end label
  of a foreign key that is `NULL`, if the key's column is mapped to no property.
- A column may change among the integer types, between `varchar` and `text`, or in its precision, unless that turns a `numeric`'s property from an integer into a double or back. A foreign key may be made anew to the same key.
  If a mapped column is altered and its table is rewritten or its key changes type, the follower compares that whole table in the same way.
- It also compares rows if a mapped column may have lent its name to another. That is so if it was altered twice between two looks, together with an earlier
  column that is dropped or not mapped. If the backlog has rows of that table, the follower reads the table once, and stops only if the column's values differ from those that were sent.
- New values of an enum are followed. One that was added and renamed before the follower looked stops it if its old name may still come: if a row has that name,
  if the enum gets another value soon after, or if the enum is inside a composite or a range.
- The catalog doesn't always say what happened, and then the follower stops to be safe. That is so if one migration makes a primary key anew, or attaches a table that an earlier transaction made and fills it. Steps that are taken while the follower is down count as one migration.
- PostgreSQL answers only for the present, so some states in a backlog stay in doubt. The follower then applies the whole backlog at one revision, and stops if that passes
  the limits or a third of its heap. It does so in these cases:
  - A partition came and went between two looks. To notice that, a follower of partitioned tables needs `track_counts`, which is on by default, and stops while it is off. PostgreSQL doesn't say which table a partition left,
    so one of another table can raise this doubt too, if a long reader or another slot has kept the record of an earlier one. If an open migration may be the cause, the follower waits for its end instead of stopping.
  - It has compared rows for a lent name, for an altered table, or for a rewritten partition with rows that the backlog leaves alone.
  - A partition was rewritten twice, or a new one once, which may have been `SET UNLOGGED` and `SET LOGGED`. `VACUUM FULL` and `CLUSTER` look the same, but `TRUNCATE` doesn't.
  - A deleted row had an edge with a foreign key's type and no key, and PostgreSQL has no row for that edge by now. The edge may be your own, or its key may have been broken and mended since.
    There is no doubt if the key's column is a property that names another row.
- A follower with partitioned tables also applies up to 32 MiB of its backlog at one revision when it starts, and after any comparison.
- A transaction applies, or is copied, only once PostgreSQL's own readers can see it. So `synchronous_standby_names` must not be `*`, under which a commit could wait for the follower.

## Imports, jobs and bulk updates

An import keeps its place in a job. A new run takes that job over, so an earlier run that is still alive stops, and what it has in flight is refused.
The job ends only after the command has printed `Loaded`. If you didn't see that line, run the command again. If you did, running it again loads everything anew.
A run loads nothing if another ends on the same files after it has started. Until it has printed `Checking the files` it goes by the clock for that, so runs on two machines need clocks that agree.

CSV rows, and lines that only `put` or `link` and `set`, are safe to repeat. They are loaded again from the start after a refusal or an edit, or if another import has begun in between.
That works even if they pass a unique value from one vertex to another, provided that nothing else has changed those values since.

Other lines, such as those with `add` or guards, are not safe to repeat:

- After a refusal the import goes on from the refused line, if the file's name, the options and all input before that line are unchanged. Any other import with such lines is refused until then.
- After an interruption, another import with such lines is refused if it has the same file name, or if both change the same label or edge type in such lines, since it may be an edited copy.
  Cypher and `unlink` count as changing any. It first waits for as long as the earlier import makes progress, and five seconds more.

In a full graph, an import may pass the limit by 256 KiB to keep its place. A bulk update's first commit must free the room for its bookmark, and takes up to 1,000 vertices to do so.

The commands of 0.9.3 keep their places in vertices, and the later ones meet them as follows:

- A new import or restore waits until every earlier one has ended, or has stood still for five seconds. It then turns their `_Import` vertices into jobs, so finish those loads with the new command.
- An earlier import is refused while a job closes the graph, or has lines that are not safe to repeat. The label `_Import` is reserved for that.
- A graph that an earlier release has left half loaded has the vertex `["_Import","loading"]`. Finish the load, or delete that vertex.
- A new follower takes over once the earlier one has ended. Going back takes `--recopy`.

## The bench

| what | how |
| --- | --- |
| every push | its revision rises, its time doesn't fall, its `base` and `first` fit the previous push, and its edits fit the rows |
| every push that changes a panel | its `version` counts the changes, and it holds that member whole. Up to a third of the `--checks` go to these pushes |
| every first snapshot | it holds the whole graph |
| `--checks` pushes a second, of consoles drawn at random; fewer where reads are slow | the group equals a read at the push's revision, and what it held before equals a read at `first` - 1 |
| at the end, 500 or more consoles of each process | the group equals a read |
| every acknowledgement | no other commit has its revision |
| at the end, each node that answers | a fresh read reaches the highest revision acknowledged |

A console keeps a 64-bit hash of each row, and comparisons are of those.

A slow console reads 4 KiB a second. When a node closes, refuses, or is silent for 2.5 s, its consoles
resume on other nodes, and its commits are sent again under the same `writer` and `seq`. They also
leave a node that lags, as the client libraries do. Consoles take the nodes of `--url`
in turn. With `--follow-hints` they spread over the nodes that those tell of, so a few addresses do for a large cluster.

A run waits as long as the cluster makes progress. `--patience 60` gives up after 60 s on connecting, and on each stage after the measured time, so
that an overloaded cluster still gets a report. Its latencies then leave out whatever never arrived. `--console-url` puts the consoles on other nodes than the commits.

| option | what happens from the first commit on |
| --- | --- |
| `--change-panels N` | N times a second, a console sends a `modify` that gives one member the parameters which another console has for the same query. Its next change puts them back |
| `--replace N` | N times a second, a console hangs up. A new one with the same group, and a new token, connects to the next node |
| `--idle SHARE` | that share of the consoles watch one query that no commit changes, in place of their own |

Tagged consoles do none of this, and idle ones neither change nor leave. A console has one change under way at most, so compare
the rates in the report with those that you asked for.

`--floor N` follows a run with a bare broadcast from N threads: as many sockets as a hot commit touched,
the same number of bytes, and the same readers. It is reported as `hot.floor_ms`. Set N to the cores
that the nodes had. Both ends run on the bench's own cores, so if those are few, run `abreast bench floor` alone on all.

## Figures that sizing no longer gives

Compaction doesn't slow pushes: their p99 was 8 ms while one node went from 732 to 510 MiB in 2 s, under 500 commits a second.

`scripts/soak.mjs` gives three voters and a replica 1,000 commits a second and 100 consoles for 30 minutes, each node with `-Xmx512m`. The graph holds 30,000
vertices of changing sizes, and ids, labels, types, property names, writers and query texts are ever new. One run made 1.8 million commits and 22,000 connections.
From the tenth minute on, its leader stayed at 1,094 to 1,132 MiB resident, with 64 to 87 MiB of live heap and 168 to 181 MiB of graph.

Three voters with 4 cores each were 30 ms apart, and the bench was at the site of a follower. The load was freight with 2M edges and
2,000 consoles, for 8 s after 6 s of warm-up, or 6 s after 2 s for the peak. Each cell has two runs.

| writers and consoles connect to | commits/s | `ack_ms` p50 | `ack_ms` p99 | `fresh_ms` p50 |
| --- | --- | --- | --- | --- |
| the follower at their own site | 10,000 | 68, 70 | 165, 93 | 71, 73 |
| the leader, at another site | 10,000 | 66, 67 | 97, 82 | 67, 69 |
| the follower at the third site | 10,000 | 96, 97 | 121, 104 | 98, 99 |
| all three | 30,000 | 77, 81 | 121, 127 | 87, 90 |
| all three, with `--peak` | 101,000, 75,000 | 146, 190 | 376, 595 | 173, 191 |

Ten one-core replicas that also took 3,000 commits/s each kept `fresh_ms` p99 at 25, with `ack_ms` p99 at 11.

These are single runs of 481 one-core virtual machines with about 200 consoles each, at 20M freight edges and 30,000 commits/s. Their network took a seventh of each core, and
some slowed to a third of their speed for a while. No run had a wrong answer or lost a console.

| Event | Result |
| --- | --- |
| all start empty | half were ready in 90 s, and all in 112 s |
| 99,400 consoles connect to three addresses | 8 to 15 s |
| steady load | `fresh_ms` p50 41 and p99 337, which the slowest machines set. The leader used 1.4 cores |
| the leader is killed | commits paused for 0.3 s |
| 48 replicas freeze at once | staleness was back at its usual level after 12 s, and one console was stale for 23 s |

On release 0.9.0, 100 such replicas had a p99 of 74 ms with 500 consoles each, and 270 ms with 1,000. No more than 600 replicas have run on any release.
An idle replica has under 30 threads, and uses about 0.5% of a core.

## Tests for faults that similar systems have shipped

Each kind has a test of its own. Those with no class named are in `KnownWatchFaultsTest` or `KnownQueryFaultsTest`.

| Kind of fault | Test |
| --- | --- |
| two panels show different moments | `ClientPortTest.aCommitOnOneNodeMovesBothMembersOnAnotherInOnePush` |
| a watch goes back in time after a partition | `aGroupThatMovesToANodeBehindItWaitsAndNeverGoesBack` |
| a watch from a future revision gets older data | `WatchTest.aSubscriptionWaitsForItsMinimumAndThenSaysBehind` |
| a progress mark overtakes the changes that it covers | `anEmptyDeltaNeverOvertakesAChangeThatASlowMemberStillOwes` |
| a resume after a progress mark repeats a change | `aResumeAfterAnEmptyDeltaRepeatsNoChange` |
| catching up by checkpoint tells no watcher | `WatchTest.groupsGoOnAfterTheNodeCatchesUpByCheckpoint` |
| trimming history at a delete loses the delete | `aDeleteAtTheEdgeOfHistoryReachesAConsoleThatResumes` |
| a crash after trimming lowers the revision | `aRestartAfterAllDataAndHistoryHaveGoneKeepsTheRevision` |
| many watches on one connection starve | `hundredsOfGroupsOnOneSlowSocketAllKeepMoving` |
| slow watchers delay writes | `commitsAreAcknowledgedWhileEveryViewOfTheirNodeIsStuck` |
| a stalled subscriber fills the server's memory | `IsolationTest.aStalledConsoleGetsOneDeltaForAllThatItMissedEvenPastHistory` |
| a rolling restart makes idle watchers fetch everything | `idleGroupsCrossARollingRestartWithNoSnapshot` |
| writes just after subscribing never arrive | `IsolationTest.aChangeMadeDuringAFirstEvaluationIsNotMissed` |
| a reconnect silently loses the subscription | `aModifiedGroupIsStaleWhileItsNodeIsDownAndThenGoesOnUnasked` |
| a row that leaves a self-join stays | `aRowLeavesASelfJoinWhenOneWriteMovesBothOfItsSides` |
| equal rows of a join are merged | `equalRowsOfAJoinComeAndGoOneAtATime` |
| a write to a join's unfiltered side wakes nothing | `aWriteToTheUnfilteredSideOfAJoinWakesItsView` |
| an emptied group stays, or a total of nothing goes | `anEmptiedGroupGoesWhileACountWithNoKeyStaysAtZero` |
| a count behind chained `OPTIONAL MATCH` sticks at zero | `aCountBehindTwoOptionalMatchesLeavesZeroAndReturnsToIt` |
| editing the last row of a `LIMIT` breaks it | `editingTheLastRowOfALimitKeepsTheLimitAndTheOrder` |
| a float sum depends on how it was reached | `aFloatSumIsTheSameMaintainedAsReadAfresh` |
| one failing query stops the others | `WatchTest.aMemberThatFailsOnTheDataComesBackWhileTheOthersGoOn`, `IsolationTest.aRunawayQueryEndsItsGroupOrReadAndNothingElse` |
| a replica keeps versions that its primary has dropped | `aReplicaWithAStuckReaderKeepsNoMoreHistoryThanItsVoter` |
