# A range over long values held up all commits

## Who found it

The tester of load and awkward input in 0.9.0, a model.

## How it showed

One statement looked 400 times, with `STARTS WITH`, through 20 texts of 4 MB. No other commit was answered for 15 s. `IS NULL` over long lists did the same.

## Cause

A walk decoded each whole value to find its place in the order, and charged nothing for that. So the statement counted as short, and kept the head of the line.

## Fix

A walk reads 512 bytes of a text, and nothing of a list. It decodes a value of its group only if that is not much longer than the wanted one, and pays by that length. `LayerOrder`, `RecentPuts` and `Breaches` use the same start, or pay a step for 256 bytes before they read a long value whole. An `add` no longer decodes a text to find that it is no number, and a layer hashes a value again only when a put names it.

The first attempt had a flaw, which reading found. `PropertyTree.length` gave a reader the length of whatever its cell held by now, so a walk could have passed over a matching vertex. It now takes the length from the snapshot.

The writer's slices of an audit, or of a reader's index, also gave a long value no weight. `EntrySweep` now counts its length.

## Test

All five cases of `ReadingLongValuesTest.aWalkDecodesNoLongValueThatItPassesOver`, and `EntrySweepTest`, were seen to fail first. `aRangeFindsLongTextsThatDifferOnlyAfterTheirStarts` checks texts that are cut within a character.

## Cost

A walk within a group whose value has over 256 characters takes a step more for each 256, at each vertex.
