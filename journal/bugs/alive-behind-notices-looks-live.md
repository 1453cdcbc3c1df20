# An `alive` behind many notices made lagging groups live

## Who found it

It was a lead of a tester, a model.

## How it showed

A protocol case confirmed it in both clients. It was not seen on real processes.

## Cause

A node renews each notice before an `alive`. If a slow link takes over 1.5 s to carry them, the first looked old by then.

## Fix

The clients time an `alive` by the first of the notices that run up to it.

## Test

The protocol case "an alive at the end of a long run of notices makes none of their groups live".

## Cost

A group may stay stale until one `alive` later.
