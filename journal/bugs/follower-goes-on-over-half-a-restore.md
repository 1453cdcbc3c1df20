# The follower went on over half a restore or import

## Who found it

The tester of the operator's tools found it in a restore, and the tester of the connectors in an import. Both are models.

## How it showed

The load was killed, and the follower said that the graph was ready with a tenth of its edges. The second run of the restore then added old edges beside those that the follower had moved.

## Cause

The follower's bookmark is an ordinary vertex, so it arrives before the edges.

## Fix

The follower waits while the graph has [the mark of an unfinished load](restore-by-url-shows-hidden-rows.md), and each of its commits is guarded on the absence of that mark. Sending bookmarks last would not have helped with existing exports, or with a follower that was already running. `abreast update` and an import keep bookmarks too, so they refuse such a graph unless starting over does no harm.

## Test

`FollowEdgesTest.itAppliesNothingWhileTheGraphIsHalfLoaded`, with `HalfLoadedTest`.

## Cost

A follower also waits during the import of an export that has nothing to do with it.
