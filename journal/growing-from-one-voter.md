# Growing from one voter

## The problem

A voter that is put back to a disk from when it was alone can't know that its cluster grew. It leads alone under the same id and
secret, and gives out revisions again. `testing/known-issues/recovery/old-lone-voter-leads-alone.js` shows it. Epochs help only once
another node reaches it. So a lone voter now becomes another cluster, which no old copy belongs to.

## Options

| Option | Verdict |
| --- | --- |
| `backup`, then `restore --data` | Commits after the backup are lost, a backup has no retry outcomes, and the old folder still starts |
| `recover` on the voter's folder | It carries the log and the outcomes. But it accepts gaps, keeps the secret, and the result may again start alone |
| The same in place, with checks | It needs no second folder, but leaves no way back, and a supervisor would start the result with the old options |
| **Replay the log as `recover` does, and found the cluster in a new folder as `restore` does** | Chosen. The old data is only read, so any failure before the mark leaves a voter that can simply start again |

Only the last was built. The others were ruled out by reading the code.

## What each part closes

- **One atomic step decides.** The new folder is written under the mark of an unfinished restore. Then the old one is marked, and only then
  is the new one opened. So at no moment can both start. A second run starts over if the old folder has no mark, and otherwise only opens the new one.
  It never founds a second cluster on a marked folder, which would lack the first one's commits.
- **The mark is version 1001 of the `identity` file**, which 0.7.0 refuses as a later format. A file of its own would mean nothing to 0.7.0. The mark of an
  unfinished restore would, but its message says to empty the folder, and `restore` does that without asking.
- **The new folder names its voters.** A restored folder takes whatever `--voters` it is started with. With the old list, a snapshot of it would be a
  lone voter with the new id and secret, which is the same hole again.
- **The secret is new.** An id keeps an old copy from nodes that have data, but an empty replica and a fresh client know no id yet. The command can't
  see the old secret, so it makes one, and the first voter refuses any other. An option to bring one's own would let the old one through in silence.
- **The voter is found by its open lock file**, so this works on a running 0.7.0. It is stopped only if its epoch is odd and it has a voter's files.
  The log is the proof, and is checked once the folder is locked.

The command was killed at each of its 24 calls of `fsync` in turn, on a folder of 0.7.0. The new folder was never open before the old one was marked, and the next run always finished.

A long stop forgets no retry outcome, since outcomes age by at most a second for each log entry.

## Downtime

The graph was `freight` with 4 million edges, whose checkpoint has 97 MiB. Release 0.7.0 ran the lone voter under 16 writers. All three new voters shared
4 cores, on a machine whose load average was 88 to 106 on 32 cores. Times are in seconds, and the last two start at the last acknowledged commit.

| The voter was | `grow` took | First commit | All three ready |
| --- | --- | --- | --- |
| running | 3.2 | 9.6 | 24.7 |
| running | 4.8 | 9.4 | 24.4 |
| running | 3.9 | 12.6 | 27.4 |
| killed just before | 2.9 | 11.7 | 26.7 |

About 16 s of the last column is the warm-up, during which commits already apply. Each run checked that every acknowledged commit counted once, that sampled resends
got their first outcome, and that no revision was skipped or repeated.

## What it can't do

- Run on an old copy, it grows that copy. One voter has nothing to compare with.
- A copy from before the mark still starts as the old cluster. If it is given the new secret, or the nodes have none, as on loopback, a client or
  an empty replica that dials it first can't tell. Nodes that have joined the new cluster refuse it.
- A change feed's history is not in a checkpoint, so a consumer that was behind starts from an export.
