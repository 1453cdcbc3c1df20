# One `define` applied twice, and undid later definitions

## Who found it

The later tester of the operator's tools, a model.

## How it showed

`define` timed out at a paused node and succeeded at the next. A second `define` closed a query to consoles. When the node woke it applied the first file again, and the query was open.

## Cause

The commands resend a POST to each `--url` in turn, and a change of definitions had no retry key. The same path serves `restore --url`, `bench`, and an import's line that fills a whole request. `voters` posts to one node only.

## Fix

Every such POST carries a random key in the header `Abreast-Retry-Key`, which the node gives to the commit as its writer. A late copy gets the first outcome, or `outcome_forgotten`. A POST that may have arrived and got no answer now fails with `unknown_outcome`, and not `unavailable`.

A header was chosen because a file of definitions has no room for a field, and a node of 0.3.0 ignores it instead of refusing it. The key needs no feature level: every level reads it from a commit's header before it looks at the body. A guard on the definitions' revision was rejected, since it would make unrelated changes refuse each other.

## Test

`ResentPostTest`, and `DefinitionsTest.aLateCopyOfAKeyedChangeUndoesNothing`.

## Cost

One writer's name is kept for a day for each such request. As for any commit, a copy that is held back for longer than that day can apply again. A request that enters at a node of 0.3.0 is not protected. Speed was not measured.
