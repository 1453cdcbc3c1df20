# What the merge of 0.10.0 got wrong

## The problem

The archive, authors, purge, zones and some speed work were built on 0.9.0, while three releases of fixes changed the same code. The merge compiled and passed its tests.
Reading it then raised ten doubts, in each of which one side assumed something that the other had changed. None had been shown on a node.
**Seven were real, one was a gap in the journal, one was half real, and one could not happen. Looking for them turned up three more faults.**

## The ten doubts

| Doubt | What we saw | What changed |
| --- | --- | --- |
| After a failed `fsync` and a restart, the archive trusts the kernel's cache | We failed one `fsync` of a real `abreast archive`, ran it again, and zeroed the pages that no good flush had covered. `restore` found damage, and lost both later commits | A file names the offset of each write until its flush. A start writes those blocks again. The same run now loses no page |
| An empty replica gives every commit an author, which needs level 11 | Under a voter of 0.9.3, a commit with a token got `overloaded`, and so did its resend. That is a true answer, but a new refusal in a rolling upgrade | The node sends it again without the author, unless a later commit of its connection may have passed it. The same run gets one outcome twice |
| A cluster that is restored to the middle of a block knows the `seq` of commits that were cut off | By reading, it was wider. Any restore from an archive knew the writers of its last span, but no outcomes. So an ordered commit that had applied was told that it never will, and an unordered one applied again | A restore founds its cluster on what a backup would hold, which has no writers |
| `sandbox --from` doesn't warn of a half-loaded graph, and `--until` can land inside an import | There was no warning. The state itself is right: the cluster was just so, and the import's own record of its progress is part of it | The sandbox warns as `restore --data` does. The manual says what such a moment holds |
| No account has the blocks that a node sends to archives | By reading: up to four, each as large as a stage | Each counts as a message while it is sent, up to the room that messages always have, so that none is too large for good. `LongRequests` is gone |
| A purge leaves values in caches | See [below](#what-a-purge-left-in-the-heap) | It empties them |
| Planning again in a running view can pass the limit on planning, and end it | A test showed that for `planFor`, which serves held values, coarse keys and surprises | The view keeps the plan that it has. `plansAlone` stays: it makes just the plans that a new view of that query would need, so it fails only where that would be refused too |
| `Foresight` keeps changes that nothing counts | | It is [gone](cores-of-a-commit.md#what-was-taken-out-again) |
| An early stop in a commit's chain avoids the error that turns to the searched form | It can't. A walk stops only where a test rejects a step or the goal is out of reach. Such a path is no match, and raises no error when it is listed either. A step whose test fails is taken. 1,000 random statements with a searched form agreed with the naive evaluator | `BoundedChainsTest` keeps those |
| [The assumptions](assumptions.md) lack five shortcuts | | They have rows, written from reading the code |

For the failed flush we weighed three more ways, on paper. Copying the whole file, as the voters' log does, needs room for four backups, and a full disk is the likeliest cause.
Cutting the doubtful blocks off and fetching them again loses them if no node still has them. Writing the last 8 MiB again at every start risks confirmed blocks if that start is killed.

## Three more faults

| Fault | What we saw | What changed |
| --- | --- | --- |
| The archive collected no commits while it took a backup | A node keeps about 70 s of a heavy load, and a large graph's backup can take longer. We held a backup up while 240 MiB were committed. The first backup failed, and each later one left a gap | A second thread spools the blocks after the backup's head. They go to the new span, or to the old one if the backup fails or the command is killed |
| `restore --data` into the folder of a killed restore ignored `--until`, and failed on an archive | Each side had changed one of two calls | Both read the same way |
| A span could be lost at its start | By reading: if the folder's flush failed after a backup got its name, blocks went on to the old span, and readers stopped at the new one. A span that was begun twice was deleted by `--keep` as its own forerunner | The writer follows the name. A second backup of one revision replaces the first |

An archive also no longer declares a gap while a node that may have the commits says only that it is busy.

## What a purge left in the heap

We put one name into ids, values, literals, parameters and a regular expression, deleted it, and purged two voters and a replica. We then followed each copy in their heaps to its owner.

| Owner | What a purge does now |
| --- | --- |
| every `Cache`: parsed queries, programs, shapes, regular expressions and the planner's samples | empties them all, so a new cache needs no step of its own |
| the log's recent entries | they go with the log's prefix |
| views that no group uses, and encoded results | drops them |
| the leader's recent puts into an ordered index (by reading) | they go whenever no query is being decided |
| `LongValues` | nothing. An entry goes when its cell is overwritten |
| dozens of buffers that a thread uses again | nothing. They are like freed memory, and the manual says so |

The same run afterwards left 56 copies in the leader and 53 in the replica, where there had been 74 and 61. They were in buffers and cursors that are used again, but for one whose owner we could not trace.

## The five mistakes that compiled

We took each mend out again to see its test fail.

| Mistake | The test that fails without its mend |
| --- | --- |
| `Source.equals` ignored the searched form | `CachedQueriesTest.theSearchedFormOfAQueryIsCachedApartFromTheListedOne` |
| Percentiles by delta lacked the corrected rank | `PercentileTest` |
| `ApplyHelpers` started threads during a commit | none, since it is [gone](large-commits.md#what-was-taken-out-again) |
| `Backend` compared `LEVEL_TOO_LOW` by `equals` | `EmptyReplicaTest`. Its leader changes a field of the refusal. We found no real node that does |
| `Group.noteSameSince` ignored gaps | `LentViewsTest.norDoesOneThatTimeCausesAfterItsAlarmWasPutOff`. Seed 69, which had found it, now passes without the mend |
