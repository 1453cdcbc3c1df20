# Attempts that come late, or to another cluster

## The problem

Five known issues had one cause: a request said neither when nor where it was first sent. A [held commit](bugs/paused-node-applies-old-commits.md) applied twice, and so did [a resend after a recovery](bugs/recover-from-a-replica-forgets-writers.md).
[An old cluster](bugs/leftover-node-answers-min.md) and [an old copy](bugs/copy-from-before-grow-leads-alone.md) served the new one's clients. And [`outcome_forgotten` came too early](bugs/read-after-a-forgotten-outcome-is-too-early.md).
The cluster sees the same bytes in the sound run and the faulty one, so the request has to change. Mandatory fields would break raw callers, so the clients and commands send them, and nodes don't insist.

## A deadline on every commit

It is 20 hours after the first attempt, by the cluster's time as `hello` or the newest revision tells it. The client's own time of day has no part in it.
That estimate can still be far too low: a sandbox's clock is moved by years, and revision time stays ahead after a clock has jumped and come back. The log remembers `expired`, so a wrong deadline would use up a sound commit's key.

| Option | Why not |
| --- | --- |
| Send the commit again under a new `seq` | It can't be done for a caller's own key, and a later commit may overtake it |
| The log forgets `expired` | Raw callers rely on it being final |
| Nodes push their time | A commit can still race with a move of the clock |
| Name a revision in place of a time | It needs no clock, but it needs a new format, and an idle client's revision is just as stale |
| **The node checks a first attempt before the log** | Chosen |

An attempt with no earlier one in doubt says `"first":true`. If its deadline is under an hour away, the node answers `behind` with the time, and the client tries again under the same key.
An attempt in doubt goes to the log with the first one's deadline, since only the log knows whether it applied. A node of 0.9.3 has no such check, so it gets a deadline only once the client has seen a revision's time.

The client used to give up if its time of day had moved on by 20 hours. It now needs the cluster's clock to agree, or its monotonic clock to say so.
One case is left. If revision time stands still for hours, as after a jump ahead, deadlines pass later than the cluster forgets writers.

Over HTTP, commands read the id and the time from `/v1/status`, and send them as headers. Those take none of a body's 16 MiB, and nodes of 0.9.3 ignore them.

## After a recovery

A recovered cluster must tell its predecessor's id from a stranger's, on replicas too. A field in checkpoints would have been a new format, and the id already reaches every node. So the new id is `OLD-NEW`.
A keyed commit that names `OLD` goes to the log with a deadline of 0. The log gives the first outcome if it has one, and else `expired`, which the node reports as `outcome_forgotten`.
After two recoveries the oldest id gets `wrong_cluster`, which the clients [report as `outcome_forgotten`](bugs/second-recovery-disowned-a-commit.md). They now do so [in any other cluster](bugs/repeat-from-a-new-client-is-called-unapplied.md).

## Using up a key

The client sends an empty commit under the key, with a deadline of 0. An ordinary empty commit would do too, but it takes a revision. If a node refuses that, as 0.9.3 does for a console, the call ends in `unknown_outcome`.

## The id in a URL

It is a path, `/cluster/ID`. A query or a fragment would break `curl $URL/v1/commit`, and `fetch` refuses a user name. A path protects raw callers and the clients of 0.9.3 as well.
Today's clients take it off and compare it with `hello`, so they also work with nodes of 0.9.3. Tokens have no id, since `abreast token` runs with nothing but the secret.

A client still doesn't put the id of the cluster that it happened to reach on a bare `min`. That would prove nothing on a connection that is already bound to it, and would switch off the refusal by a leftover node.

## Cost

The three fields made a small commit's decoding take 1.63 µs in place of 1.27, by the thread's CPU time on a busy machine. Much of that was the search for repeated and stray fields in lists.
With a bit for each field it takes 1.29 µs, so the fields cost no more than that saves. A commit grows by 68 bytes on the wire and 8 in the log.
A lone voter's whole CPU for a commit varied from 14 to 22 µs between rounds, with or without the fields, which was too noisy to compare.
