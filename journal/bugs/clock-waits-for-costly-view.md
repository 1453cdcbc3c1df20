# One console's slow group stopped the clock for all

## Who found it

The second tester of the views, a model.

## How it showed

On a quiet cluster, another console's late loads turned up to 11.5 s late, with no notice of lag.

## Cause

A node asked for no empty commit while any view was already due, and a view stays due until its work has ended.

## Fix

It looks at the first threshold after the newest revision's time. The span before a ring in which it may ask is now longer than one tick, which uneven ticks could step over.

## Test

`ClockTest.aViewThatIsDueAndSlowStopsNoOtherGroupsClock`.

## Cost

A quiet cluster makes the empty commits that it used to hold back. Not measured.
