# A repeat from a new client said "never applies" of a commit that had applied

## Who found it

The tester of the client libraries, a model. The tester of the operator's tools, also a model, found the case after `grow`.

## How it showed

A program repeated a commit with its saved `writer`, `seq` and `cluster`. It got `unavailable` while no node was back, `unauthorized` or `forbidden` with an old token, and `wrong_cluster` after `grow`.

## Cause

A given `cluster` counted as an earlier attempt only once a node had greeted, and only if the id of its cluster showed a recovery.

## Fix

All three clients take such a commit to be in doubt from the start. `wrong_cluster` and `expired` become `outcome_forgotten`, since neither shows what became of the first attempt. An attempt that was refused no longer fixes the scope, so a better token still gets the first outcome. [What a repeat must bring](../repeats-and-users.md) has what stays open.

## Test

The protocol cases that start with "a repeat", and "a commit that names another cluster may have applied". That one replaces a case that expected `wrong_cluster`.

## Cost

A program that gives `cluster` on a first attempt too gets a code of doubt where it got a plain refusal, and that refusal uses up its key. Refusals on the data are as before.

A tester later found that `abreast commit` still exited with 4 for a repeated `CREATE CONSTRAINT`, since it reads before it commits. That now gives `unknown_outcome` too, as `LateAttemptsTest` shows.
