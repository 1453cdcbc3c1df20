# One record for every job

## The problem

An import, a restore and the follower kept their places in vertices. About 16 bugs came from that, by a model's labels: a line deleted the bookmark, a guard saw it, a full graph refused it, and a request of 16 MiB had no room to guard it.
Each got a mechanism: a claim that was rewritten with every batch, a step aside for the first line, a receipt for a line with its own key, two writers' `seq`s as a fence, and an allowance past the graph's limit.
Three losses were still open: [a replaced run's last line](bugs/superseded-import-overwrites.md), [a swapped vertex in an interrupted copy](bugs/first-copy-deletes-your-new-vertices.md) and [equal edges](bugs/later-import-merges-edges.md).

## The design

From feature level 11 a commit has a prefix, which holds its author and its steps for jobs. The prefix is copied into the block and enters the digest, so replicas, the archive and a recovery have the jobs by replay. A checkpoint has them in a register.
It lies in the envelope, and so outside the hash that a retry must repeat.

- **A refusal for a stale token is not remembered** under the commit's key. Otherwise a replaced run would use up the `seq` of a line that the new run has yet to send. Tokens never come back, so the refusal is final anyway. A refusal for a wrong position is remembered, since positions do catch up. So is one that asked for no job, since [jobs end](bugs/refused-start-of-a-job-applies-later.md).
- **A line with its own key still takes a second commit.** If its writer has sent it too, it gets that outcome, and its steps don't apply. The second commit sets the position whatever happened. A kill between the two is safe, where the receipt had a gap.
- **Reservations are checked on plain changes.** The leader has turned statements into those by then, so one check covers both. A commit whose names include no reserved label skips the walk, and with no reservation the cost is one test of an empty set.
- **The leader's forecast doesn't know of jobs.** It takes a stale commit to apply. The trail then differs, and a statement that relied on it is decided again, as after any wrong guess.
- **The last 1,000 ends are remembered.** They replace the fence, and the stop after a pause of 20 hours. Once an end is forgotten, a run that began before it is refused.

| Other ways | Why not |
| --- | --- |
| One step for one job in a commit | A corrected export takes over from a refused one, and both records must change at once, or the graph opens in between |
| An HTTP endpoint or a new op to list jobs | The follower has only a client, which moves between nodes. A statement needed no change to either client |
| A new error code for a reserved label | Clients of 0.9.3 don't know it. `guard_failed` would make optimistic loops spin, so it is `bad_value` |
| Ending a job when the graph is cleared | Consumers may empty a graph while an import is interrupted, and its lines would then apply twice |

None of this was timed.

## What I had wrong

**A record that no query meets also survives `MATCH (n) DETACH DELETE n`.** That used to delete the bookmark, so a rerun started afresh. With the first design it would have gone on from the middle, in silence.
So a job notes that another writer has emptied the graph. Rows that are safe to repeat then start over, and for other lines the command asks.

**The follower's vertex could not go.** The manual of 0.9.3 tells pages to wait on its `lsn`, and users to delete it. A follower of 0.9.3 also reads every other follower's vertex, and stops for good if one lacks a property.
So a vertex of fixed size stays, and the job counts only while it is there. That also stops a follower whose graph was cleared.

**An old command can't see a job.** Run again after a new one had adopted its bookmark, it would have applied every line twice. So such jobs reserve the label `_Import`.
Likewise a guard on the absence of `["_Import","loading"]` fails while a job closes the graph, which keeps an old follower waiting.

`ImportAllowance` stays for levels 9 and 10, whose logs need it to replay. `abreast update` kept its place in a vertex [until 0.12.0](bugs/update-loses-its-place.md).
