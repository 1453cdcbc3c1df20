# An import overwrote an edge that came after its check

## Who found it
The tester of the tools, a model. The manual had the case of two imports at once as a caveat.

## How it showed
An import was killed among its vertices. Another added a payment with no key. The first was run again, and overwrote that payment with no warning.

## Cause
Rows with no key were compared with the graph only once, before a first run. An import that started over or went on compared nothing, and no run noticed an edge that came while it loaded.

## Fix
An import that starts over is checked like a new one. Each batch is also guarded on the absence of the edges that it takes for new. After such a guard has failed, or if the first check found edges, each batch is compared just before it is sent.
Making imports wait for each other was not chosen, since a client's `link` would still get in between. An edge that was there with equal values is not guarded, so a client's change to it during the import can be overwritten, as on any vertex.

## Test
`ImportRerunTest`: `anImportThatStartsOverKeepsTheEdgesOfOneThatCameBetween`, `norDoesOneThatGoesOnOverwriteAnEdgeThatHasComeSince` and `anEdgeThatComesDuringAnImportIsComparedToo`.

## Cost
Each row with no key travels with a guard, and a rerun compares its rows twice. `--overwrite-edges` spares both. COST
