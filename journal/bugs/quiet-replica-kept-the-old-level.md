# After a quiet upgrade, commits through a replica lost their author

## Who found it
The tester of the operator's tools, a model, on 0.11.1.

## How it showed
A cluster was upgraded from 0.9.3 with no commits meanwhile. The voter reported the new level, and the replica the old one for as long as no revision came. The first commits through that replica were stored with no subject and no `for`.

## Cause
A node encodes a commit by its own graph's level, and only a block tells a replica of a new one.

## Fix
A replica below its release's newest level asks once a second for an empty commit that needs the next level. The log refuses that until the level has risen.
The leader could have made a revision at each rise instead. But every restored backup and every old folder would then open at another revision than it was saved at.

## Test
`OldLevelTest.aReplicaOfAQuietClusterAsksForARevisionOnlyWhileItMayLackALevel`.

## Cost
During an upgrade, each upgraded replica adds a refused commit a second to the log. Commits in the second after the rise may still be encoded for the old level, as are those just before it.
