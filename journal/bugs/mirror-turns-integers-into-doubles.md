# A JavaScript mirror of the feed stored integers as doubles

## Who found it

The tester of the operator's tools and the clients, a model.

## How it showed

After `b.commit({ do: revision.do })`, `pallets / 2` was 3 at the source and 3.5 in the mirror.

## Cause

`JSON.parse` gives 7 and 7.0 as one `number`, which is sent as a double.

## Fix

The client remembers which properties of a feed's `set` were integers, and sends them as such when that object is committed. Bigints in the feed would have broken every consumer's arithmetic. A number that is copied out of the `set` is still a double.

## Test

"a feed's changes are sent on with the kinds of number that they had", in `values.test.js`.

## Cost

Decoding a change of three properties, one of them a double, takes about 4.7 µs in place of 1.8, on a busy machine.
