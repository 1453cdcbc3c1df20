# A revision in parts left the history half way

## Who found it

The tester of the fixes to the clients, a model.

## How it showed

On a link of 500 KB/s, with 10 s of history, a commit of 12 MB ended a feed with `compacted`. Release 0.4.0 delivered it.

## Cause

Every revision past 4 MiB went in parts, and each part is read from the history only when the one before has gone.

## Fix

A revision is first tried whole, as in 0.4.0, and goes in parts only if it doesn't fit 64 MiB or the node's memory. Holding the history for a feed was rejected, since a slow consumer could then fill the node.

## Test

`CrowdTest.aRevisionThatFitsOneMessageComesWholeSoThatItCannotAgeOutHalfWay`.

## Cost

Up to 64 MiB is encoded in vain for a revision that needs parts; not measured. Such a revision must still stay in the history until its last part has gone.
