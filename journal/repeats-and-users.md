# What a repeat must bring, and whose commit it is

[A repeat from a new client](bugs/repeat-from-a-new-client-is-called-unapplied.md) is now in doubt from the start, and [a commit keeps its user](bugs/queued-commit-runs-as-the-next-user.md). Of two related bugs, the first stays open. The options below were reasoned about, and only the chosen ones were built.

## A repeat after a day

A program saves `writer`, `seq` and `cluster`, and repeats the commit 25 hours later. The cluster has forgotten the writer, so the commit applies twice.
A first attempt with those three fields is the same request, and meets the same state. So no rule can let one apply and stop the other, unless what the program saves holds a time.

| Option | Why not |
| --- | --- |
| Refuse `cluster` without `deadline` | A refusal says "never applies", which is wrong of a repeat |
| Send such a commit with a deadline of 0, so that it only asks for its outcome | It is safe, but a program that sends first attempts from its outbox, with `cluster`, could then commit nothing |
| Put a time into `client.cluster` | Programs compare that id, and may read it once and use it for weeks |
| Remember writers for ever | A name for each order would fill the graph |
| **Save a `deadline` too** | Chosen, and the manual says so. Its `expired` used to deny the first attempt, and is now `outcome_forgotten` |

A program that saves no deadline keeps the bug. The second option is the way to close it, in a release that may break such programs.

## Who counts as another user

A user is a token's issuer, subject and role. Comparing all claims would also notice one subject that moves to another tenant. But providers put random claims into each token, so every commit that waits across a renewal would fail.

## A commit in doubt when its user changes

The client can't use up a key in the former subject's scope, so [a late attempt could apply after `outcome_forgotten`](bugs/commit-applied-after-its-user-changed.md).

| Option | Why not |
| --- | --- |
| **Say `unknown_outcome` until the deadline** | Chosen, since it is true and gives nobody a new right. The advised loop can run for a day, so each repeat pauses for a second |
| Give a console's attempts a deadline of seconds | A slow election or a wrong clock would use up the keys of sound commits |
| Use up the key with the former token | That token has often expired, which is why the user changed |
| A node accepts an expired token for using up its own keys, and for nothing else | It would end the loop at once. It adds to the protocol and to the checks of tokens, and has not been tried |
