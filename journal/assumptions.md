# What each shortcut assumes

Several wrong pushes of 0.9.0 had one form: a pass of the planner broke what another had assumed. A barrier moved the test that a sieve or a gate relied on,
and a part gained expressions after it had been checked. So we listed the assumptions, and where each is made sure of. [Shortcuts](shortcuts.md) tells of an earlier such search.

An assumption is safest when there is nothing left to break, as when a part's limit has an argument of its own. Next best is a check of the finished plan or of the running view.
The rest follow from the tree that is planned, which no later pass changes.

## Plans and views

| Shortcut | It assumes that | Made sure of by |
| --- | --- | --- |
| Sieve | a change matters only if it alters a test of the lookup, or what later steps read | `Sifter`, which is made from the finished step |
| | an element's source stays the same | a key for each value of a vertex. For edges, `soughtSlots` (new) |
| Row view | a unit changes only if something that it read does | noting reads as they happen, in `RowFrame`. One that the plan did not foresee watches all aspects |
| | it meets every error that the query has | evaluating all clauses for all rows, and stopping an `EXISTS` early only if `Facts` says that it can't fail |
| | its limit on work bounds its time | counting the rows of every step that can make several of one: a hop, a seek, a list or a union |
| | its plan knows where each label can be | `RowPlanning.isRightFor`, before each advance |
| [A narrowed row view](narrowed-row-views.md) | a driver outside its gates or its bound gives no row, reads nothing and can't fail the query | testing both first in each unit. `RankingPlanner` declines a query that may fail or hides anything, and `RowPlanning.isRightFor` checks the types that this rests on. A search holds at most 8,192 candidates of 24 bytes |
| | such a driver's changes still reach the view | planning it only where a relay reports all drivers under the source's key |
| | the rows within the bound fill the page | `RowState` counts them in each advance, and starts over if they don't |
| [Deferred operators](narrowed-row-views.md) | nothing, since a view that hands over has them planned then | `DeferredPlanningTest`, and the shrunk property tests. Idle row plans take at most a sixteenth of one view's memory |
| [A filter by parents](filtering-by-parents.md) | each change to a foreign key comes under the source's key | planning it only for a hop with a relay, which never follows another in a chain. Copies of hubs that were made before a key was first asked for are dropped |
| | a row whose key is in the list may be seen | `ParentFilter.withoutWaits`, which declines if anything waits for more of the parent than the listed tests. The list counts as the view's memory, and a family of hubs follows at most eight keys |
| A watch on a whole label | its sieve's verdicts tell nothing | giving it no sieve in a view or a part that a policy applies to |
| A row view's sieves | a unit that stays the same reads nothing new | `UnitSieve` compares the reads too. `VertexSieve` covers only the reads that were compiled as its own uses |
| Region | the lookup itself rejects what lies outside | taking it only from the finished step's tests and screen |
| [Boxes](filing-regions.md) | a box's gate and its scale's bounds turn away only what lies outside it | `WatchIndexTest` against a plain list, and the shrunk property tests. A box takes 72 bytes in each of up to four cells, and a list shrinks once it is a quarter full |
| [No search for useless leeway](useless-leeway.md) | nothing, since a view without leeway is woken for every change | `LeewayTest`. A view keeps its parts' earlier results until its advance ends |
| Region of `sortsAfter` | ranks follow `ORDER BY` across all types, and an index holds the vertices that lack the property | the random queries of `TermQueries`, against the oracle |
| Search by several words | the lookup itself tests for all of them | `isTestedByLookup`, once the step has its tests |
| Indexes prefixed by a policy's key | the key alone decides what is visible | `PolicyKey.deciding`, and `Holdback.findsOnlyVisible` at the seek itself |
| | a key that fails leads to no vertex | `SeekStep.keysToSeek`, and `Tuples` in commits |
| | the lookup itself makes each test that narrows it, from the row that it keeps | `isTestedByLookup`, `SeekStep.usePrefixedIndexes` and `walksAlikeForAllRows` |
| | a further label that may hide a vertex is one of the keys | the labels in use, which a view's policies name. A commit asks as it runs (`UnionWalk`, `Move.UnlessCarried`) |
| Indexes prefixed by each alternative of a policy | every vertex of an exact group is visible, and every visible one is in some group | `PolicyShape`. The lookup still tests the policy, so a wrong group can't show a row. `GroupIndexesTest` and `LookupsUnderPolicyTest` compare rows and work |
| | no sieve picks by a hidden value | the lookup stays sealed, and only `IndexSearch` reads `withheldTests`. A walk holds at most 4,096 groups, 65,536 stretches and a bit for each vertex. A vertex has at most 2,048 entries in an index, and 256 in a commit's |
| Policies narrowed by the ends of edges | no edge of the type has had another label at that end | `ListOwners`, which the writer tells before it publishes. `DefinitionHistory` then gives other policies, and each group checks those before it pushes. It keeps two names for each type that has a policy |
| A key without the claims of dropped tests | no plan reads an argument that its tree lacks | `Shape.readsArgument`, on the final tree. A query with a searched form keeps all |
| Common and own parts under a policy | each visible row is in exactly one part, and the common one comes to no hidden row | the own part's `NOT` of the common alternatives, and the witnesses that `HubPermission` adds. `PermissionModelsTest` checks rows and work |
| Lookup by a unique key under a policy | a value has one vertex at most. Only the secrecy of the work rests on that | `Data.uniqueKeysOf`, as it runs |
| Seek by an element id | the element is a vertex | `Starts.addAnchor` (new) |
| Screen | all rows pass the lookup, no part comes before the ranking, and each error can be foreseen | `Screen.of`, on the finished steps |
| | the index's order never goes against the ranks | an origin with no NUL (new) |
| Gate | a rejected row leaves no state and no error, and a passing value is not kept unless it is read | `Gate.holdsIn`, on the finished plan (new). Otherwise the view shares nothing |
| | the comparison may see hidden rows | its rank in the barrier (new) |
| | all plans of a shape have the same part and gate | `Shape.cut` |
| Leeway | the rest of the query gives the same rows within the ranges | a trial of the final clauses, which tests every condition whatever its order |
| | only numbers have moved | `Move.between`, at each change. It now compares copies of rows with no columns too |
| | the clauses say all that the rows depend on | giving no leeway to a gate or a common ranking |
| Coarse key | the query only sorts by it, and one clause binds it | `HiddenKeys`, on the final tree |
| Ordering column | a view takes one part, and only sorts by it | `Sharing.ordering`, after `PartValues` |
| Shared part | it reads only the graph, its arguments and its vertex, and never the clock | `partStandsAlone`, on the final part (new). Otherwise the view shares nothing |
| | the query's arguments mean the same in it | `partArguments`, which overwrites none (new) |
| | the head has one row, or one for each group | `PartJoin.fits`, after each advance. The estimate only decides whether to try |
| | the view's tests leave enough of its rows, and could not have rejected a row that fails | `PartEnd`, after each advance |
| Hoisted subquery | it can't fail, or is surely computed and is the only one that can | `Hoisting.comesTo`, which no longer counts an `ELSE` |
| Policy that reads the clock last | it allows the same elements, and sets no alarm for what its other parts hide | `ClockPoliciesTest`, and `TenantsTest` on the alarms. It keeps nothing |
| Test of a claim before a policy | its error counts only for a row that the policy accepts | `ClaimErrorsTest` and `HiddenErrorsTest` |
| Dear view that takes other indexes | any plan of a shape gives the same rows | `TenantJoinsTest`. It happens once, and the plan counts among the 256 KiB of `PlanVariants` |
| Value moved into a part | its error is the view's too | `PartValues`, which otherwise hands the operands on |
| Held value | a trial for leeway sees each use of the number | `Holds`, which gives it only to the clauses that it lists for the trial. All others read the newest value |
| | a write that leaves a view asleep has kept the number in its range | `PlannedView.isConcerned`, for each touch |
| Leaders | the first rows of all hubs are among the first of each | `LeaderSplit`, on the tree that is planned |
| | a user's own tests reject no more of a hub's rows than it has spares | `PartJoin.fits`, after each advance. Otherwise the view stops sharing |
| Horizon | nothing between a chain and the clause that chooses can fail | `ShortestFirst`, on the final tree. For costs, `CostCheck` |
| | enough rows lie within it, or no path was cut short | `Horizon.move`, before each advance ends |
| Later part | two splits change different clauses | `LaterParts`, which needs a point between them |
| | it stands alone, as a first part does | `partStandsAlone`, for each in `Plans.ofSharing` |
| Quiet loan | a member is unchanged at a cut while its part is away | the part's own slot, which keeps the cut open, and `Group.giveBack` |
| | a group is called unchanged only where all its views are known | each view's `Gaps`, which `Group.dateBack` and `noteSameSince` ask |

## Rewrites

| Rules | They assume that | Made sure of by |
| --- | --- | --- |
| all that ask about arguments | other arguments of the shape give the same answers | a shape for each set of answers |
| all that move or drop a clause | it can't fail, and passes no barrier | `Facts.canFail` and `Trees.isGuarded`, worked out anew after each change |
| `Flags`, `Leaves`, and ids that decide a vertex | a property's types or a label's carriers stay | `Planning.isRightFor`, before each advance |
| `EarlyRanking`, `LateKeys`, `LateTotals`, `SeparateCounts` | an aggregation keeps having keys, or keeps having none | a test in `EarlyRanking` (new) and `SeparateCounts`. `LateKeys` only replaces keys, and `LateTotals` adds a constant one |
| `Rankings`, `Pages`, `Joining`, `Calls` | some keys decide a row | `Dependence`, which uses no guess |
| all that spare a list | building it changes no result | a value that is too large being no result (new) |

We read the uses of estimates in the rules that tune, and found only those two in which one decided an answer: the total with no keys, and the list that is too large.
We also ran 900 seeds of `CrossingsTest` on a build whose estimates for rules and parts were random numbers, and no answer changed.

## Nodes

| Mechanism | It assumes that | Made sure of by |
| --- | --- | --- |
| [Serving from level 10](serving-from-level-ten.md) | no voter is admitted without the status of those that admit it | `AdmissionTest`, for rounds, barriers and stop tokens |
| | every client's commit passes a feed's route | `OldLevelTest` |
| [Pacing](pacing.md) | a paused group has no open cut, and whoever comes to await a parked view unparks it | `RandomScheduleTest`, `RandomSharingTest` and the simulation force it, with small thresholds. `PacingTest` covers a member that a cut gives back. It keeps about 150 bytes for each group |
| | a polled view is known only at its own revision | its advance counts as having lost track, so no other path can take it for current |
| | a paused group's old rows are few | `OpenCuts` counts them, and ends the pause if they have no room, which a scene of `HeapAccountTest` checks. The old results of a parked view's parts are not counted |
| [Flow control](flow-control.md) | a refused commit leaves no trace, and fewer commits make nodes less late | it is refused before the leader's queue. `OwnLagTest` and `FlowControlTest` cover nodes that stay late. It keeps 11 s of samples and 10,000 origins |
| [Refusing at a connection's window](flow-control.md#commits-that-never-reach-the-leader) | a pong waits as long as the commits before it | nothing but speed: a client that answers no ping only waits. `CommitWindowTest` covers loaders, bursts and backlogs. It keeps no commit |
| [Full disks](full-disks.md) | a refusal outside the log says nothing of an earlier attempt | it has no revision, which `FullDisksTest` checks. A commit that it wrongly takes for a delete only uses up the reserve |
| [Evaluations in turn](evaluations-in-turn.md) | no long job waits for another while it holds a turn | each keeps one turn in four, which `SlowLaneTest` checks. `RandomScheduleTest` shrinks the slices |
| [One thread on crowded cores](crowded-cores.md) | no answer depends on the thread that advances a view | `RandomScheduleTest` and `RandomSharingTest` switch it at their ticks. It keeps nothing |
| [Held results](paged-reads.md) | a query, its claims and a revision give the same rows in the same order on every node | `PagedReadTest`, which compares held pages, pages evaluated anew and a plain read. They take at most half of the memory for views, in 256 results |
| [Long results of commits](long-results.md) | a voter never has many of them on its heap at once | the share of steps for new ones, and 8 MiB an entry for repeated ones, in `LongResultsTest`. They are refused once the table of outcomes is half full |
| [Excluding an absent voter](absent-voters.md) | whoever is vouched for exchanges no message of Raft with the absent voter, and every voter knows the rule | `ExclusionTest` simulates the exchange, `testing/spec` has the rest, and it waits for level 12. `RaftConfig.absenceMillis` shrinks or ends it. It keeps two addresses, in memory |
| A write-off | no process runs at that address, and the other voters have not restarted since | the operator's word, a check that no voter has just heard from it, and their nonces. `WriteOffTest`. It keeps one list, in memory |
| [A standby](replacing-a-voter.md) | the voters that standbys have replaced are at most a minority, and the minority has not grown since | `ChangeChecks` refuses any other change, `changes.pml` has the rule, and `ReplacementTest` the code. A label keeps at most a minority's addresses |
| A replacement in one change | no read is confirmed by the new voters alone, and an exclusion outlasts no other change | `VoterChangeTest`, `RestartRulesTest` and `restart.pml` with `SWAP`. An attempt copies the graph at most three times |
| `RoleCheck` | a folder says that it is a voter's before any quorum counts on it | `FormerVoterTest` and `VoterChangeTest`. It keeps an address and two marks on disk, and one thread until the role is known |
| [Idle memory for the heap](idle-memory.md) | memory that is unused now can be spared, and the graph's limit leaves room for the whole heap | `HeapTest`, with and without idle memory. It stays within the heap's limit |
| [Rebalancing](rebalancing.md) | all nodes work out the same flows, and a client that can't move loses nothing | `RebalancingTest` and `ZonesTest`. A third of the simulation's random clusters move consoles all the time. It keeps about 60 bytes for each connection |
| [A definition's error](member-errors.md) | no cut goes out by a member's old meaning or old error | each is checked before it is sent, which `NamesTest` tries. The names in use take 4 bytes each in a summary, and only defined ones count |
| [The accept queue](accept-queue.md) | a crowd ends. What is read of a connection before it is set up is kept for it | `ClientPortTest` and `AcceptQueueTest`. Only the order depends on it. It keeps about 150 bytes for each connection that waits, and those count among the node's connections |
| [The gap between reads](read-gap.md) | nothing, since unread commits wait in the socket, in order, for 2 ms at most | `ReadGapTest` crosses it with pauses, long requests and closing. It keeps 21 bytes and one timer for each connection |
| [A rarer `alive`](socket-budget.md#a-rarer-alive) | only a client that has offered to wait gets it, and none just after a request | `IdleTimersTest`, `SessionTest` and a protocol case. It keeps 8 bytes for each connection |

## Opening groups

| Mechanism | It assumes that | Made sure of by |
| --- | --- | --- |
| [`Resolver`](changing-a-panel.md) | a name's text under its policies depends only on the definitions and the kind of caller | `ResolverTest`, which compares it with `Caller.resolve` for random callers. It keeps a 64th of the memory for queries |
| Planning on a socket's thread | known members with small values take microseconds | `Pacing.quickBytes`, which the random tests shrink, and `OpeningTest`. Every refusal is left to the slow lane |
| A fingerprint as a sum | the members' digests differ, since their names do | `ResolverTest`, against the fingerprint of a new group |
| A group that changes in place | it is then as a new group on the same views | `Group.forgetCuts`, and the modifies of `RandomScheduleTest` and the simulation, against the oracle |
| [Readings of a hub's changed edges](changed-edges-of-hubs.md) | one holds at every revision from the edge's last change on | `HubsTest`, at random recent revisions, and the shrunk property tests. They count towards the limit on copies |

## Deciding commits

| Mechanism | It assumes that | Made sure of by |
| --- | --- | --- |
| [A ranked hop](ranked-hops.md) | the rows that it leaves out come later in the order, and would not fail | ranks that never go against the order, and the checks of `Ranking` on each listing. `RankedHopsTest` compares it with level 6. Its list counts against the commit's memory |
| | only the columns that it has read can bring one of those rows forward | `RacingListingsTest` and `ReadSetTest` |
| A `CALL` that writes | running its body for one row after another is what one statement for each row would do, under the same policies | `WritingCallsTest` compares the two, and `RandomWritePoliciesTest` has such calls |
| A constraint's condition | it gives the same for ever, and what a query gives | its own operators, a recorded log of 200 random conditions, and `ConditionsTest`, which compares the two |
| | only a change to what it reads of an end can make an offender of an untouched edge | `RandomConstraintsTest`, against queries. It keeps a bit for each touch, and a number for each end that it checks |
| The disks' quota | a refused commit has no earlier attempt that has applied | the leader reads its table of outcomes once all earlier commits have applied and a majority has confirmed it. `FullDisksTest`. Refused commits count among the 100,000 that may wait |
| An ordered index of commits' queries | no outcome of the log rests on it, so each voter may drop it | only the leader's queries read it, and they scan without it. `OutgrownIndexTest`. Past seven eighths of the graph's memory, such indexes keep an eighth of it at most |
| An id with no label | no vertex with that id comes under a label that it has not tried | it reads the key that every new vertex writes, as the scan did |
| `PlainParameters` | it reads a text as the parser does, or not at all | `PlainParametersTest`, on whole, cut and damaged texts. It keeps nothing |

## The archive

| Mechanism | It assumes that | Made sure of by |
| --- | --- | --- |
| A span's blocks | what a start reads there is on the disk | the file `.writing`, which names the offset of a write that has no flush. Those blocks, a batch of about 8 MiB, are written again |
| Storing what a later release sends | every level keeps a block's header and checksum, and a backup's frames and head | nothing but the comments on `Block.ofAnyLevel` and `Frames`, and the fixtures of each release |
| Spool | its blocks continue the last span | each block's digest, as it is added. It holds the commits of one backup's time, on disk |
| Restore inside a block | the part has the cluster's own digest | a first replay to the block's end |

## The offline import

| Mechanism | It assumes that | Made sure of by |
| --- | --- | --- |
| [Sorting](offline-import.md) | a put or a link without `if_exists` depends only on earlier changes of its own element, and on its ends' first puts | `BulkLoad.takes`, and `BulkLoadTest`, which compares graphs and first refusals with those of commits |
| | the sort is stable, so edits fold in the order of the files | the same test, with random sizes of runs and numbers of tasks |
| A second writer of layouts | commits can edit what it builds, and `LogicalSize` is theirs | the same test goes on with commits on both graphs, also shrunk. Nodes and fields are written by the editor's own methods |
| Its memory | a task holds two buffers of at most 32 MiB, and 16 KiB of each run. Besides, it keeps the names, 1.5 bits for each mention of a vertex, and 12 bytes for each leaf of a label's tree or of one list | a load of 20M edges in a heap of 256 MB |

## Jobs

| Mechanism | It assumes that | Made sure of by |
| --- | --- | --- |
| [A job's record](jobs.md) | every copy of the graph has the same jobs at one revision | the steps are in the digest, and replicas check them again. `JobsTest.replicasBackupsAndCutBlocksHaveTheVotersJobs` |
| | the leader's forecast may take a stale commit to apply | the trail. `JobsTest.aStatementNeverSeesTheChangesOfAStaleCommit` |
| | a token never comes back, so its refusal need not be remembered | the commands draw each at random |
| Reserved labels | every write reaches the log as plain changes that name their vertices | `JobsTest.aReservedLabelRefusesEveryOtherWriterUntilTheJobEnds` and `aStageIsCheckedAsItApplies` |
| [The proof that a copy has its null marks](bugs/follower-removes-your-own-edge.md) | what PostgreSQL wrote before the publication is as the copy found it | `FollowEdgesTest.theFirstBacklogOfACopyWithoutNullMarksRemovesNoEdgeOfTheUser` |
| A new copy keeps a vertex or an edge whose hash it has seen | no deleted row shares 64 bits with a present one | a new seed for each copy. The odds are the product of their numbers in 2^64 |
| A new copy removes only what its footprint names | the job has the footprint before a step writes beyond it | `Sender.keep` waits for its commit |
| A rerun of an import passes over a batch | its vertices and edges are still there | `LoadedRows` |
| An update runs the rows that it has chosen | the batch matches the same rows when it applies | the guard of `MatchRows.differing`, which is dropped only for one vertex whose commit has failed with it |

## Coverage and the test of writes

| Mechanism | It assumes that | Made sure of by |
| --- | --- | --- |
| `Coverage` | a text can name a label or type only in the grammar's rule `labels` | walking the whole parse tree, and `CoverageTest`. What a pattern finds is tested by `Sealing` in any case. Its two caches hold 2M characters each |
| `EarlierPolicies` | a statement changes no hidden element, so only a policy that reads other elements can come to allow one, unless a plain change came first | `RandomWritePoliciesTest`, whose oracle tests every policy in both graphs. It keeps compiled conditions of at most 512 Ki characters |
| `Cycles` | a rule that lies on no cycle reads only elements that pass without the tested one | `PolicyPatterns.finds`, which takes a vertex with no label, a chain and an edge's end for any label, and `RandomRightsTest`. At most 512 Ki characters of policies stay compiled |
| `WriteOrder` | the graph under a sketch doesn't change while the sketch is used | the check being the commit's last statement. Each trial is paid from the commit's steps and memory |
| `UntypedParameters` | a function other than an index or a slice decides its result's type | `UntypedParametersTest`. Its two caches hold 1 Mi characters each |
| `FirstChains` | a search matches the least chain by length and then by its edges | `ListedPathsTest`, against the spelling with no bound. It keeps a row for each listed path, within the view's limit |
| `comparesOwnKey` in the client | two expressions that are spelled alike, with no `AS` between them, have one value | `pages.test.js`. Any other list is compared with its uncut rows |
| `WriteCheck` | every change of a commit passes through `Transaction` | its statement being the last, and `RandomWritePoliciesTest`, which compares whole graphs |
| | the graph before the commit is the one that its statements ran on | `Draft.rewind`, which takes the draft's own source. Its sets count against the commit's memory, and its cache holds 512K characters |
| | a condition reads a proposed edge only through `Reader`, or crosses it in `Expansion` | `WritePoliciesTest`, whose conditions read its properties and have it in a pattern. The proposals count against the commit's memory |

## Loading a checkpoint

| Shortcut | It assumes that | Made sure of by |
| --- | --- | --- |
| [`CellLoader`](parallel-loading.md) | a cell that comes twice in one file has one value, and an increment ends before its parent begins | `Checkpoint`, which writes only values as of its mark, and the wait at each file's end. `LoadingTest` and `IncrementTest`, also shrunk. It holds at most 48 frames, and a sixteenth of the heap |
| [`EntityIndexer`](quick-return.md) | a vertex whose properties and edges' properties all lie in its record needs no other cell | the test of each field before it is opened. `LoadingTest`, and the shrunk tests, where most fields spill. It keeps a bit for each cell |
| [`ArrivingGraph`](quick-return.md) | the draft that it read has become the checkpoint that is asked for, and the node holds no other graph | the file's number, which only a durable commit gives it; after any failure the file is loaded as usual. `ArrivingGraphTest`, and every test in which an empty node copies. It stops past the node's memory for a graph |
| `HashIndex.Filling` | nothing else uses the index meanwhile | the store having no other user yet, and `HashIndexTest`. It keeps 8 bytes for each entry that found no slot |

## The upgrade file

| Shortcut | It assumes that | Made sure of by |
| --- | --- | --- |
| A node's overlay of the definitions | a group resolves a name again when its overlay begins or ends | `Definitions.revisionOf` differs then, and a panel also compares its policies. `UpgraderTest` checks that, and `scripts/upgrade-consoles.mjs` checks each push. It keeps one set of at most 2 MiB of definitions |
| A leader of 0.9.3 is spared an added policy | that policy hides nothing from the definition | the definition is the stored one, and its text repeats the policy or can't come to the label. A vertex that gets a second label while the commit travels is treated as 0.9.3 treats it. `OldLeaderTest` has each case. It caches about 4 MiB |
| The start's check skips the log after a checkpoint of level 11 | no later entry has a lower level | a graph's level only rises. A node that wrongly passes the check still forbids what is uncovered |

## Three faults of the unreleased 0.10.0

| Fault | In 0.9.0 |
| --- | --- |
| Leeway missed more copies of a row in a part with no columns. | It has the same loop, which is now mended. We know no query that reaches it, so `MoveTest` calls it directly. |
| A cut kept a view whose part had yet to learn of a nearer deadline. | No, since no part reads the clock. |
| A rule told rows apart after a `LIMIT` by variables that the sort had not kept apart. | Not by our reading. No rule or split reads a variable after a slice that the query did not read there. |

## The test

`CrossingsTest` draws from the generators of reading queries and two grammars. It adds permissions, policies, the clock and a reused parameter, and nests some queries in others.
Its design and most of its grammar come from the rig of the tester, a model, that found the gate's fault. The sections for the other faults were written once those were known.
On 0.9.0's views it fails for 29 of its first 200 seeds, mostly by the total with no keys.

Its first three failures on the mended code were its own. In a console's own text a claim makes no permission, so a condition on one may fail the query.

## What views share, and what they keep

| Shortcut | It assumes that | Made sure of by |
| --- | --- | --- |
| [Ranks around an origin](ranks-around-an-origin.md) | a view has one scale for texts | `Cutoff.rankToKeep`, which alone gives a shortlist its ranks |
| One search of ranges for a part's views | they read its columns alike | a `RangeIndex` for each list of kinds. There are at most as many as a part's plans have had |
| Later parts | no variable is bound twice | `LaterParts.madeUpBy` |
| A part for each value | the value is no vertex | `ValueCuts.isPlain` and `isPlainIn` |
| A sieve's region | it may take in too much | `Region.widenedTo`, at 64 spans. A sieve counts for one view that holds it. `WatchIndex.sharedBytes` counts the boxes, and the sieves whose payer has left |
| One box for an entry, once filings take half of the views' room | a box may take in too much | `Filing.add`, which then has each event tested against the region |
| A row view's copies of rows | they fit in memory | `RowFrame.keep`, which hands over past 2 MiB |
| [A commit's user](repeats-and-users.md), in the clients | issuer, subject and role tell users apart | the protocol cases of `tokens.json`. Each open commit refers to one name |
| [A feed's integers](bugs/mirror-turns-integers-into-doubles.md), in JavaScript | a node writes every double with a point or an exponent | `ValueJson.writeDouble`. It keeps one copy of a `set`, while the consumer holds that `set` |
| A hidden page's watchdog | the browser wakes a timer that is set from a message about once a second | `browser/hidden-tab.js`, in Chromium. `timers.js` keeps one channel for each timer, until its message comes |
| [The weight of a request](bugs/fields-that-nothing-weighed-ended-a-node.md) | a field takes about what `RequestMemory` says, and a header or fragment 160 bytes | `RequestFieldsTest`, at 256 MiB. `RequestMemory.weigh` doesn't compile if a request gains a field |
| [Consoles' open commits](bugs/waiting-named-writes-ended-a-node.md) | a waiting commit keeps little but its encoded bytes | `CommitQuota`, at an eighth of the heap or 48 MiB |
| [Bulky pushes in turn](bugs/json-of-pushes-ended-a-node.md) | a quarter of the heap is free for the one whose turn it is | `WorkMemory.inTurn`, `SmallHeapTest` and `TightRoomTest` |
| [A former user's commit in doubt](bugs/commit-applied-after-its-user-changed.md) | no node's clock is 4 hours ahead of the leader's | nothing checks it in the client. The limit of 20 hours on resends makes the same allowance |
