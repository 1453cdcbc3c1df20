# A guarded first line could never load over a slow link

## Who found it

A tester of the import's fixes, a model.

## How it showed

A line of 1.5 MB that asked for an empty graph got `expired` in every run, at 1.6 Mbit/s.

## Cause

While the bookmark was aside, a deadline of 5 s stood in for the run's token.

## Fix

The order of one writer stands in for it. The line is sent with `follows`, and a seq made from the revision of stepping aside, so a later run's line makes an earlier run's expire. A longer deadline was rejected, since every later run must outwait the longest that any earlier one may have used. All imports share the writer, so that an edited copy also fences its original.

## Test

`ImportRerunTest.aFirstLineThatNoTokenGuardsIsLateOnlyOnceAnotherRunHasSentIt`

## Cost

The import no longer waits five seconds. Of two such imports whose first lines overlap, one may have to be run again. The fence lasts as long as the cluster remembers a writer, which is a day.
