# Commits that return much

A commit could return 16,000 bytes, which is fewer than 100 ordinary loads. The cause was the 14 bits in which the table of outcomes keeps a length.

The table could have kept only the revision of a long result, and answered a retry without the rows. But the rows of a write can't be read again, so failover would then lose them.
They are kept whole, up to 2 MiB from feature level 12. A length of all ones says that the true one is in a word that results didn't use, so old checkpoints read as before.

The higher limit lets a short request make 130 times as much on every voter's heap. Three bounds answer that.

- **New results** take at least a step for every 16 bytes, so the cluster's share of steps holds them to 16 MB a second. We first added those steps to the others.
  But returned texts are weighed already, and a statement that returned 1 MB of its own parameter became `too_expensive`. Only returned vertices were free, so it is now a floor.
  That statement was still refused, because sorting its rows was charged as if every comparison read every text to its end.
  A long run now weighs each key once for that last sort, and has 130,000 steps of its own for returning rows.
- **Retries** cost no steps, and one log entry can hold thousands. An entry gives 8 MiB of long results again, and the rest get `overloaded`.
- **The table** takes a long result only while it is under half full, so that one heavy writer doesn't stop every Cypher commit.

Three voters and a Python client shared four cores of a busy machine.

| Commit | Time |
| --- | --- |
| creates and returns 100 loads, two runs | 0.16 and 0.17 s, as the first Cypher commit of a cold cluster |
| creates and returns 7,000 loads, about 1.4 MB, six runs | 0.75 to 1.17 s |
| 400 at once that each return 1 MiB | 222 were answered in 20 s, and a short commit then took 18 ms |

The limit on all other steps is unchanged. A short statement that sets and returns 5,000 loads meets that first.
