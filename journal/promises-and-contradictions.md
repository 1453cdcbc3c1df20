# Weakened promises, and contradictions in the manual

A model compared the manual of 0.9.0 with that of 0.3.0, and with itself. Another used it as a newcomer. A third settled each item for 0.9.2, as this file records.

A promise that was weakened to match a bug is either true again, or stands with a [known issue](../docs/known-issues.md) against it. A limit that is the price of a fix stays, and the fix's entry has its cost.

## Promises that were weakened to match a bug

| Promise | How it was settled |
| --- | --- |
| Overload only delays, refuses or resyncs | Restored in the brief's words. Both clients keep a group that a node sheds, and the fault `shed` tests that |
| Commits go on while the leader's disk hangs | Restored, with the known issue `frozen-file-system-pauses-commits.js`, in which commits paused for 5.4 s. The applying thread stores its place in a mapped file, and `set-aside` relies on that store |
| A new address is looked up within a second | Restored. In 16 moves the leader dialled within 0.9 s, half of them from an address that led to another voter. A follower's feed still takes 3 s to leave a wrong voter, which the manual says |
| A node never deletes what may be a last copy | Weakened for 0.9.1, and restored, since [a deletion now has a proof](bugs/vouched-folder-was-the-last-copy.md) |
| A minority on old disks loses nothing | It stands, with known issues for clusters that early releases grew |
| No voter runs out of memory | [Fixed](bugs/keys-of-one-commit-ended-every-voter.md). Old feature levels have known issues |
| A guard means what a read does, in an upgrade too | Upgraded nodes [hold such commits back](bugs/level-two-guard-disagrees-with-read.md). Old nodes, and a dead voter of 0.2.0, are known issues |
| Each clause finishes before the next | [Fixed](bugs/limit-takes-other-rows-than-a-read.md) |
| Any damaged file is made up for | Fixed for [`identity`](bugs/bad-sector-in-identity-stops-every-start.md) and [the other small files](bugs/first-voters-list-keeps-bad-sector-fatal.md) |
| History lasts for 60 s | [Fixed for unused names](bugs/new-labels-end-history.md), with a known issue once all are taken |
| A costly member delays only its own groups | It stands, with a known issue for a full node |
| Errors show alike in every spelling | [Fixed](bugs/too-large-value-depends-on-the-plan.md). A path's bound is a known issue |
| An index never changes an answer | It stands, with a known issue for a large join in the past |
| A deadly query is held back | [Fixed for the third node](bugs/fatal-query-takes-two-nodes.md). The second is a known issue |
| The follower copies each value or stops, waits out failures, and leaves your own data alone | Fixed for [cut values](bugs/follower-cuts-a-large-value.md) and [your edges](bugs/follower-removes-your-own-edge.md). The stalls and false stops are known issues |
| An import's rerun applies no line twice | [Fixed](bugs/rerun-started-before-loaded-applies-twice.md). A pause of over a day is a known issue |
| An export reads back exactly | Fixed for [empty names](bugs/export-leaves-out-an-empty-name.md) and [new values](bugs/export-leaves-out-a-value.md). An early release's value is a known issue |
| Tenants see nothing of each other, and can't use up what all need | Partly fixed. Each leak of hidden rows that `docs/permissions.md` names is a known issue. Revision numbers and marked guards tell what they must |
| Only stalled holders of buffers are closed | Slow uploads are a known issue |

## Limits that are the price of a fix

| Limit | What it prevents |
| --- | --- |
| Some changes of voters are refused | [a minority that leads](refused-changes-of-voters.md) |
| A voter that differs twice running stops | [two wrong voters that outvote a right one](bugs/differing-voter-copies-for-ever.md) |
| Groups end once one log entry has taken a minute | [a frozen leader that looks busy for ever](bugs/hung-disk-leader.md) |
| A node that is short of cores tells a tenth of its clients each second | [a stampede](room.md). Each group still hears of its own lag |
| Kept folders take disk space | [the loss of a last copy](keeping-histories.md) |
| Statements, waiting commits and a stalled console's rows have bounds that follow from the heap | a node that runs out of it |
| Some refusals speak only for their own attempt, and `outcome_forgotten` leaves doubt | a false "never applies". The clients bridge the first, as their page now says |
| A bulk commit can delay all pushes | [ending groups that could be served](bugs/flood-ends-unconcerned-group.md). The brief allows delay |
| A search that finds no path fails nothing | nothing, but no cost can change that answer |
| `everyMs` is added before a push counts as late | nothing, since the caller asked for that gap |
| `--accept-loss` may lose commits | nothing, since an operator has to ask for it |

The manual also promises less than the brief may be read to: the minority is one of the voters, a killed voter waits for the others, disks must honour `fsync`, and revisions count within one cluster's id.
Those are the design's limits, which [the restart rules](restart-rules.md) and [recovery](recovery.md) argue. No more than 600 nodes have run, as the page on sizing says.

## Contradictions

| Between | How it was settled |
| --- | --- |
| "never a right answer", and the open bugs | The guarantees stand, and point to the known issues |
| a commit that "never applies", and `too_large` | The clients already bridged it. Their page says so |
| one subject's slow groups, and the 50 that count | No contradiction: a node judges only by 100 groups or more. Three clients together are a known issue |
| policies, and a guard on a further label | [Fixed](bugs/guard-sees-past-a-further-label.md) |
| "every open bug", and the leaks that were not listed | They are listed |
| "every revision is a state that PostgreSQL had", and `--in-steps` | The opening names that option, which a user has to ask for |
| `unsupported` and `overloaded` for a commit that needs a level | The first sentence points to the table of those that wait |
| call order "through any failure", and level 1 | Left. The manual describes the newest level, and says so |
| a restore's role, and constraints | `restore --url` carries them and needs `admin`. A run showed that `grow` carries them too. The manual says both |
| a state "for each revision", and a busy listener | Reworded. Pushes have always merged commits |
| an id that "is unique" | Reworded to name the first label |
| the example `{"truck": "INTEGER"}`, and JavaScript's numbers | The example allows floats |
| renewing a certificate, and the systemd unit | The unit reads the files in place. It has still never been run |
| a JDK and 4 cores, and the examples | The image has a JDK, and a voter asks for 4 cores. Neither has been run |
| `CREATE CONSTRAINT` is "the same" as in Neo4j, and two refused spellings | [Fixed](bugs/constraint-spellings-are-refused.md) |
| `IS ::` takes "any one type", and `INT` or `NOTHING` | The manual lists the names, which cover every value but a list. More names would be new syntax, which an older node could meet in a policy |
| ranges "cost the same on a label of any size", and further labels | It stands, with the known issue `range-of-a-further-label-is-scanned.js`. A fix needs indexes on further labels |
| the archive's README and `./abreast`, or `clients/js/` | The sentences say that those are in the source |
| `define --check`, and a caveat that it passes three kinds of faulty file | The caveat had outlived [its fix](bugs/check-passes-files-that-define-refuses.md). The check also missed the limit on size, which is fixed |

The other contradictions were between a promise of the first table and its exception.
