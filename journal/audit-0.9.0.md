# The audit of 0.9.0

A model that had written none of Abreast listed its promises afresh, and checked them against a record of real processes under faults.
It began from [the audit](../testing/audit/README.md), whose earlier runs are in [the fault suite's entry](fault-suite.md).
That had no console tokens, policies, named writes, constraints, `search()`, handover or cuts. `testing/audit/full` now has them all.
They are options, so CI's run has the same load, faults and checks as before.

It found no lost commit and no wrong answer. Two sentences of the manual were imprecise, and are mended.

## The promises

The counts are the cases of the second full run, all of which held. Each check also fires on a case with a planted fault, in every run.

| Promise | Page | Checks |
| --- | --- | --- |
| An acknowledged commit is kept, and applies once | guarantees | `durable` 87,490, `retries` 11,956 |
| Revisions are dense, and neither they nor their times go back | guarantees | `dense` 264,520, `own-commits` 7, `time` 446,792 |
| Commits are atomic, in one order that agrees with real time and with each connection's | guarantees | `guards` 107,229, `real-time` 107,229, `pipeline` 79,735, `follows` 5 |
| A commit that is refused or has expired never applies | protocol | `refusals` 26,243, `deadline` 3,665 |
| After a push, every member is exact at its one revision, those left out included | guarantees | `push-exact` 146,115, `ranges` 7,485, `long` 1,441, `delta` 152,004, `first` 151,193 |
| A group's revisions strictly increase, across nodes too | guarantees | `forward` 154,415, `resume` 2,056, `fingerprint` 8,570 |
| A read or a new group sees what it asks for, or is refused | guarantees | `read-exact` 23,749, `read-fresh` 10,274, `read-min-at` 16,544, `watch-fresh` 626, `history` 2,658 |
| Overload tears nothing, and old data never looks live | guarantees | `overload` 5,662, `lagging` 11,817, `progress` 7,486, `unavailable` 106 |
| A change of panels takes effect in one push | protocol | `modify` 5,574, `requests` 6,498, `unsubscribe` 5,095 |
| The feed gives every revision, and a backup exactly one | data | `feed` 177,030, `backup` 15, `restore` 2 |
| Commits go on without a minority, and all catch up afterwards | guarantees | `failover` 11, `converge` 109,198 |
| A node with an old or empty disk catches up before it votes or answers | guarantees | `quorum` 5,877, `ready` 4,036 |
| A node that is cut off serves nothing as fresh, but still serves `min` 0 | failures | `cut-quorum` 1,892, `cut-groups` 35, `local-reads` 625 |
| A stopping node says so, keeps serving, answers its commits and closes with 1001 | protocol | `handover` 22, `drain` 80 |
| A token gives just its role's rights, until it expires | security | `tokens` 14 |
| A console sees just what the policies allow at that revision, and nothing of the past | permissions, names | `policies` 24,930, `no-past` 738 |
| A policy changes at one revision | names | `redefine` 1,546 |
| A named write sees what its caller may, and a marked guard sees all | permissions | `named` 11,335 |
| A constraint holds at the end of every commit, and refuses no other | constraints | `constraints` 17,043 |
| `search()` matches the starts of words, in any case and with any accents | queries | `search` 8,049 |

Not checked here: power cuts, full or hung disks, clock jumps, one-way cuts, memory limits, a subject's share, identity providers,
staged commits, import, the PostgreSQL follower, upgrades and the Java client.

## The runs

A full run has five voters and two replicas under TLS, over 100 consoles, and 15 faults in a random order. It shared 8 cores with its clients.

| Run | Commit | Revisions, pushes | Result |
| --- | --- | --- | --- |
| full | 51a42d48 | 88,794, 154,172 | **two checks failed**, `own-commits` and `fingerprint`, as explained below |
| full | 8b0e0e11 | 88,503, 155,041 | all 59 held |
| full | aaa9364c | 93,563, 127,891 | all 59 held |
| CI's, on 4 cores | efc99c12 | 40,657, 61,756 | all 50 held |
| three voters, and at the end every disk rolled back (`--sabotage`) | efc99c12 | | 27 checks reported the sabotage. **`no-past` failed twice before it**, as explained below. A time limit ended the run before its restore, and its record was checked afterwards |

Two scripts, which are not kept, put the JavaScript client through the same faults:

- Beside the first two full runs, 21 clients changed their panels and moved between nodes some 700 times. In the second, their tokens also changed claims every 10 s.
  Each of the 37,021 and 38,467 states that they showed was the model's at its revision, and no revision went back.
- On 8b0e0e11, a unique constraint was created and dropped 260 times, and refused 306 times, while writers raced to break it. It held at every revision between its creation and its drop.
  Seven clients pipelined 222,676 commits, each guarded on the one before, and none was lost, repeated or out of order.
  `abreast update` ran 68 times over 3,000 vertices. Outages interrupted it three times, and it changed each vertex once a run.

## What failed, and why

- **`own-commits`** counted five revisions too many. `CREATE CONSTRAINT` takes one to begin its trial, which the manual didn't say. Now it does, and the check expects exactly that.
- **`fingerprint`**, as first extended, wanted two consoles with different claims to have different fingerprints. Only the claims that a member reads count, and the policy does too.
  The check now wants one fingerprint for the same members, claims and policy, and still one set of members for each fingerprint.
- **`no-past`** took the manual's word that a console's resumed group begins with a snapshot. Two resumed during an election, at their node's newest revision.
  They got only `subscribed`, as the protocol says, and later a delta. That tells nothing of the past, so the sentence and the check now speak of a resume from an older revision.

## A run on a starved machine

CI's run failed two checks on 56049fbc, at a load average of 150. Neither was a regression, and neither check was changed.

- **`converge`:** the costly group ended 472 revisions behind, or about 8 s. Each of its pushes took up to 13 s there, and the audit waits 6.5 s at the end.
  Its notices said 57 s, but that was the age of the oldest modify in its queue: the one sent at 20:19:48.3 gave `ms` 47,696 at 20:20:36.1.
  With 20 loads on one node, timed in turn after a warm-up, that member took 55, 51, 54 and 59 ms of CPU a commit on 0.8.0, and 53, 58, 54 and 64 ms on 51a42d48.
- **`lagging`:** during a flood, the audit read nothing on one connection for 1.97 s, and then four messages in one millisecond. They were the delta that it lacked, an `alive`, and two more.
  An `alive` follows half a second of silence, so the node had sent the delta by 20:20:41.33, before the moment in question at 41.60. The audit excuses a silence only from 2 s on.
