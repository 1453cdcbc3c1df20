# Import and export

## An import that can be run again

An import keeps many commits in flight, may be killed, and may meet a failover that reorders its commits. JSON Lines may hold `add`
and guards, so applying a line twice or out of order is a wrong answer.

| Option | Fault |
| --- | --- |
| Start over | doubles each `add`, and overwrites what live writers have changed since |
| A writer named for the file, and a seq for each batch | outcomes are forgotten after a minute, and `outcome_forgotten` can't tell a batch that applied from one that was overtaken. Loading the same file again on purpose would silently do nothing |
| A progress file beside the input | doesn't know the fate of the commits in flight, or whether the cluster is still the same |
| A bookmark vertex, raised by each batch and guarded on the one before | a vertex labelled `_Import` is visible meanwhile |

Only the last was built. One guard gives order, exactly-once and resuming. A test kills the import and then the leader, over 40,000
lines that are each guarded on the line before.

At first a refused line deleted the bookmark, and the corrected file, being another input, started over and doubled each earlier `add`.
Now a refusal leaves a bookmark named for the input *before* that line. Always leaving one was rejected: the usual correction of a CSV
is to add the missing vertex to an earlier file, and there starting over is both harmless and what is wanted.

Files are read twice. The first pass costs about a quarter of the time, and means that a faulty file loads nothing, and that a
column's type doesn't depend on its first rows. Id types are decided value by value, not by column: a column's type could differ
between the vertex file and an edge file loaded a day later.

## Claiming the bookmark

Five bugs had one root: the bookmark said how far some run had come, but not which run, whether its user knew, or what had happened since.
Now a run claims it with a token, guards every batch on that, marks it finished, tells the user, and then deletes it.

| Considered | Why not |
| --- | --- |
| keeping a finished bookmark for ever | loading a file again on purpose would do nothing |
| a deadline on the batches | only narrows the window, and trusts two clocks |
| knowing an edited copy by a digest of its first lines | an edit may change every line |
| always starting repeatable input over | a large import would never finish on a bad link, and would overwrite live writers again |
| guarding a line with its own key on the claim | a dead run's attempt would use up the key, and the same line in another file would get `seq_reused` |
| noting that such a line is under way | doesn't tell whether it applied or was refused |

Left open: a line that fills a whole request has no room for a guard, so it is sent bare. It only sets values, but a dead run's copy
could arrive after a later write.

## Parallel edges

Version 0.2.0 merged rows with the same ends, and a file of payments lost every repeat. Each row is now an edge, and needs a key.

| Key | Fault |
| --- | --- |
| the line number | moves when a line is inserted, so an edited file doubles its edges. Every edge pays for a key, at 65 bytes in place of 11 |
| a hash of the properties | merges two equal payments, and a corrected amount becomes a second edge |
| an `id` column, else none for the first row and a count for repeats | two commands that bring different edges without ids still merge them |

The last was built, and the others only considered. A file with no repeats loads as it did.

## An export that outlasts history

A pinned revision lasts 60 s, and writing 200M edges as JSON takes minutes. Holding history for that long would be unbounded. So the
node only streams a checkpoint, which needs no history, and the command loads it and writes the text. The price is the graph's memory
on the client.

## Measured

Three voters and the command shared 16 cores with other work, at a load average of 20 to 55. Times are the whole command's, JVM start
included.

| | 1,000 vertices | freight: 1.0M vertices, 5M edges |
| --- | --- | --- |
| import | 1.8 s | 15.6 to 23.9 s in three runs, from JSON Lines |
| backup | 1.0 s | 2.6 s, 122 MB |
| export | 1.4 s | 5.3 s |

CSV with 1M vertices and 5M skewed edges took 21 to 32 s. Restoring 10M edges into a folder took 3.7 s. A change feed that was behind
caught up at 190,000 changes a second.

**The target of 500,000 edges/s was missed:** the best whole import ran at 320,000 edges/s, and near its end at 626,000 changes/s.
The voters' apply thread is the limit, with 18.6 s of CPU in a 30 s import of the CSV, against 8.1 s for decoding. It has not been
timed on a quiet machine.

With one live writer, the import fell from about 300,000 to 97,000 changes a second. That writer's p99 was 21 ms, against 30 ms with
no import a little earlier, so the import's effect was below the noise.

## A second look

Three voters and the command shared ten cores with other work, with all files in memory. One run each, before and after, in seconds.
Differences of under a fifth are noise there.

| | 2M edges | 20M edges |
| --- | --- | --- |
| import | 6.7; 6.9 | 36; 38 |
| export | 2.4; 2.6 | 11; 13 |
| export to `.gz` | 3.6; 2.9 | **26; 12** |
| backup | 1.0; 0.9 | 3.9; 4.2 |
| restore into a folder | 1.0; 1.0 | 3.0; 3.5 |
| an empty replica ready, with no load | 1.6; 1.5 | 2.9; 3.5 |

Compression ran on one thread. Each line is now a gzip member of its own, made by the worker that encoded it. Fetching far ends
ahead cut a plain export's CPU time from 41 to 30 s, but not its wall time. JSON Lines imported at 530,000 to 560,000 edges/s in these
runs, with either version, and at 360,000 when the cores were busier. A CSV of 2M vertices and 10M skewed edges with a property took 28 s, which
**still misses the target**: its two passes share one thread, for 13 s.

Reading some 140 rewritten forms of three small files found no silent misread but a row of totals, which the summary shows as an id
of another type. Reading the code found three: under `--decimal-comma`, `0.125` became 125, and `40.123` became 40123 beside `40.12`;
and a plain column with decimals rounded integers beyond 2^53.
