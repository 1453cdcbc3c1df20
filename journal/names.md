# Names, claims and tenants

## The problem

Any console's token read every tenant's data and the whole change feed, and so did the token for Prometheus. Rights by row had to come
without losing the promise that a push equals a fresh query at its revision, and without giving each console a view of its own.

## Where definitions live

None of the losers was built, so these are arguments and not measurements.

| Option | Why not, or why |
| --- | --- |
| A vertex with a reserved label | History, backups and routing would come free. But `MATCH (n)` would count it, and a mass delete would remove it. |
| A register that only voters set | Replicas see only blocks, and a change needs a revision of its own. |
| A commit with no changes, whose body ends in the file | Chosen. It reaches replicas in the block, enters the digest, and is kept in a register for checkpoints. |

## A change at one revision

The coordinator knows nothing of names. A subscription checks each cut just before it sends it: if a definition or a claim that the group uses is
no longer the one that it was planned with, it drops the cut and plans the group again. The check comes after the cut was made, so it
sees every definition up to the cut's revision. It compares each name's revision and not its text, or a change and a change back would hide
the revisions between. The next push is a snapshot, which every client already accepts at any time.

## Sharing

A map of all claims would differ for each token, by `sub` and `exp`. So the checker turns `$auth.carrier` into a parameter of its own. The
plan and the view's key are then the same as for `$carrier`, and a renewal that changes no claim in use costs one comparison for each member.

Freight ran with and without `abreast bench --by-name`, three times each in turn, on one node: 1M edges, 4,000 consoles and 5,000 commits/s. Every run had
13,849 views. The node's CPU time for a whole run was 89, 96 and 96 s by text, and 91, 101 and 101 s by names and claims. The machine was overloaded by other
work, so the latencies show nothing: the p99 of `fresh` ranged from 29 to 381 ms by text, and from 50 to 175 ms by name.

## Named writes

The node that takes the call puts in the text and the claims, and notes the revision of the definitions that it used. The log refuses the commit, with an
error that clients retry, if they have changed. So a replica that lags can't run a revoked write. A call is a commit's only change: two bookings in one commit
would both pass their guards before either wrote.

The first plan gave each console's subject its own writer names, so that no tenant could use up another's numbers or get its stored rows. That would apply
a commit twice if it was retried with another subject's token. So the random names that the clients draw stay as they are, and the claims in use are part
of what a retry must repeat.
