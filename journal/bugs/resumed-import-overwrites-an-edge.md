# An import overwrote an edge that came after its check

## Who found it
The tester of the tools, a model. The manual had the case of two imports at once as a caveat.

## How it showed
An import was killed among its vertices. Another added a payment with no key. The first was run again, and overwrote that payment with no warning.

## Cause
Rows with no key were compared with the graph only once, before a first run. An import that started over or went on compared nothing, and no run noticed an edge that came while it loaded.

## Fix
An import that starts over is checked like a new one. Each batch is also guarded on the absence of the edges that it takes for new. After such a guard has failed, each batch is compared just before it is sent. At first a rerun did that too, and took over 90 s for 200,000 edges at two hubs, so it now remembers what its check has found, as far as its memory allows.
Making imports wait for each other was not chosen, since a client's `link` would still get in between. An edge that was there with equal values is not guarded, so a client's change to it during the import can be overwritten, as on any vertex.

## Test
`ImportRerunTest`: `anImportThatStartsOverKeepsTheEdgesOfOneThatCameBetween`, `norDoesOneThatGoesOnOverwriteAnEdgeThatHasComeSince` and `anEdgeThatComesDuringAnImportIsComparedToo`.

## Cost
Each new edge with no key travels with a guard, unless `--overwrite-edges` is given. A million such edges with 100,000 vertices loaded in 14.3 and 19.6 s, against 11.0 and 11.3 s before, in two runs each on a very busy machine.
