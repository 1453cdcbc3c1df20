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
