# Following PostgreSQL

## The problem

Most teams have their data in PostgreSQL, and won't move their writes. A copy that lags is acceptable, but one that shows half a transaction breaks the
promise that a console's panels agree. A prototype that split a transaction of 50,000 rows over several commits showed 24 states that never were.

## Reading the changes

| Option | Why not, or why |
| --- | --- |
| Debezium, embedded | 72 jars and 39 MB, and row events that we would have to group into transactions again. Not run. |
| pgjdbc with `pgoutput` | Chosen. One jar, and transactions come whole and in commit order. We write the decoder and the first copy. |

The driver's `readPending` asks the socket what is available, which says little under TLS, so a thread blocks in `read` instead.

## From rows to changes

Applying row events one by one is wrong in two ways. A foreign key holds only at the end of a statement or transaction, so an edge may come before its
end. And a delete removes a vertex's edges, so a parent that is deleted and inserted again under a deferred key would lose its children. A batch therefore
keeps the last state of each row, and writes all vertices before any edge. That also merges updates of a hot row. The cost is that a transaction is held in memory.

An update doesn't say what a foreign key was before, so each one unlinks and links again. A `TRUNCATE`, and a large value of a row whose key changes, are
read back from the graph, once all earlier commits are acknowledged. The bookmark's guard refuses the commit if the graph moved meanwhile.

Retry keys alone would not give exactly once: they last a minute, and a new process cuts its batches elsewhere. The bookmark does, with no file to lose.

An idle slot could be confirmed up to the server's keepalives. But then a slot ahead of the bookmark would be normal, and a graph restored from a backup
would silently skip transactions. The follower instead commits a logical message for each 16 MiB of other log, which moves both.

## Changes of schema

The stream has rows only. The first follower compared the catalog once a second, and when PostgreSQL described a table again. That let a dropped table stand
beside newer rows, and missed whatever kept names and types: `ALTER COLUMN ... USING`, a renamed enum value, and partitions that came or went with rows in them.

| Option | Why not, or why |
| --- | --- |
| An event trigger that writes a message into the stream | It is exact about the place in the log, and costs nothing for each batch. But making one takes a superuser, and it would put our code into every migration. Not built. |
| Read a new partition's rows, and merge them into the stream | A row that moves from the default partition is deleted in the stream and present in the read, so each row would need its partition and its place in the log. Not built. |
| Check the catalog after reading each batch, and before sending it | Chosen. It is one round trip, for a digest of the `xmin` of the catalog rows in question. The facts are read again only when that differs. |

Two things make the check sound. A commit reaches the stream before other sessions see it, and with a synchronous standby long before, so the check waits for a
snapshot that shows every transaction of the batch. And a fact holds an object's id or `xmin` rather than its definition, so a change that was undone between
two checks still shows.

The catalog has no mark for `USING`. It rewrites the column's entry and the table's file, and `SET NOT NULL` or `VACUUM FULL` each do only one of those. So one
alone is accepted and saved in the bookmark, and both between two checks stop the follower.

## Partitions that the catalog can't vouch for

A partition that was unlogged for a time looks like one that was vacuumed, and after a crash an attached one looks like a new one.

| Option | Why not, or why |
| --- | --- |
| Stop at every new file | `VACUUM FULL` and `TRUNCATE` are ordinary work. |
| Publish each partition by name, so that PostgreSQL refuses to make it unlogged | It would make the application's migrations fail. |
| Judge by the rows' `xmin` alone | It says nothing of an empty partition. It is kept as a short cut: one old row proves that only a vacuum made the file. |
| Compare the rows with the stream and the graph | Chosen. The stream is read twice, so that a backlog of any length needn't be held. |

The transactions that an audit has covered apply even if new doubts have come up, or else frequent truncates could keep the follower auditing for ever.

The first audit compared the whole table, which took 67 s for 600,000 rows on a busy machine because one empty partition had been vacuumed. It now compares
only the rewritten partitions, and counts the rest. Marking the end of the backlog with a heartbeat was wrong too: that commit waits for a synchronous standby.

## Commits in flight

The follower first kept two commits in flight, on the guess that more would be smaller and no sooner. Timing its steps at 30,000 transactions a second, on a busy
machine, gave these medians and p99s: 0.6 and 5 ms from PostgreSQL's commit to the follower, 0.7 and 5 for the check, 4 and 33 waiting for room, and 11 and 44 for
the cluster's answer. So the wait was most of what the follower added. It now keeps up to 64 small commits in flight, and begins them 2 ms apart.

Separate runs could not tell the two apart, since the machine's load moved the p99 from 53 to 500 ms. One run of 90 s that switched each second gave a median of
99 ms and a p99 of 478 for two in flight, against 80 and 303.

Resting the reading thread between bursts, to spare PostgreSQL's sender the cost of waking it, saved nothing: the sender used 64% of a core, against 57%.

## Wide decimals

Rounding with a warning gave rows that PostgreSQL never had. Keeping just the wide values as text would mix types in a column, and `WHERE price > 5` would
silently pass over them. So a column is all text or all doubles: the copy looks at the data to choose, and a later value that doesn't fit stops the follower.

## Staged commits

| Option | Why not, or why |
| --- | --- |
| Apply the parts at once, and hide their revisions from consoles | Other writers' guards would see half a transaction, and every console would stand still until the end. Not built. |
| Merge the parts into one ordinary commit | Replicas would need no change, but each voter would decode and encode every change again, with several more copies on the heap. Not built. |
| Hold the encoded bodies, and apply them in one step | Chosen. A block holds them behind a mark, so a replica keeps no stage. |

A part takes an empty revision, so its answer, its retries and its order are those of any commit. Parts wait on the heap and the whole block travels as one
message, which is why a stage ends at 128 MiB. A larger first copy needs `--in-steps`, which shows partial states and so is never the default.

The machine's load sets the tail. At 30,000 transactions a second, p99 was 130 to 178 ms at a load of 50 on 20 cores, and 13 to 16 ms once the machine was otherwise idle.
