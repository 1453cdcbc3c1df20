# After two recoveries, a commit that had applied was reported as never applying

## Who found it
A tester of the clients, a model. It was not released.

## How it showed
A commit with its own writer applied, and its answer was lost. The cluster was recovered twice. A new client repeated the commit with the saved cluster's id, and got `wrong_cluster`.
That code promises that the commit never applies, so a program would make it again under another key.

## Cause
A recovered cluster's id holds only the id of the one that it replaced, so it can't tell an older one from a stranger.

## Fix
If a recovered cluster refuses the id of a commit with the caller's own key, the clients give `outcome_forgotten`. A late attempt names the same id and is refused too, so a read is final.
A real stranger's id gets that code as well, with the node's words in the message. A cluster that was never recovered still gives `wrong_cluster`.

## Test
Two cases in `core/protocol/cases/commits.json`, which both clients run.
