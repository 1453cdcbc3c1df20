# A `define` at the level's rise ends the upgrade file's effect

## Who found it
A tester of upgrades, a model, with a replica that had no file. The control, whose replica has the file, was later seen to fail too: in two runs of four on 0.11.1.

## How it showed
Consoles got `forbidden` for good after an upgrade from 0.9.3.

## Cause
The first change of a definition at level 11 ends every file's effect. A node with the file sends that first, but if the level is still too low then, nothing keeps its `define` from applying after the rise. That second cause is from reading.

## Fix
It is open. The log could refuse a change that was made from definitions which await their upgrade, once the level has risen.

## Test
`testing/known-issues/upgrade/define-through-a-node-with-no-file.js` is expected to fail.
