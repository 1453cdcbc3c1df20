# The policies kept a refused label as the end of an edge

## Who found it

A review of the policies that are narrowed by the ends of edges, before release 0.10.0.

## How it showed

A graph was loaded from a checkpoint with an edge type that had no edges left. A refused commit tried such an edge to a new label, and the next new label got real ones. The policies still took the refused label for that end.
So a console's query would have missed an unlabelled vertex there, and tested no policy for one inside a path.

## Cause

`ListOwners` goes by a label's number, which the second label took over. No owner changed, so the policies were not narrowed again.

## Fix

They are also narrowed again when a new label is accepted. A label whose number can be freed never counts as a known end.

## Test

`ListOwnersTest.thePoliciesNeverTakeARefusedLabelForTheOneThatGetsItsNumber`.

## Cost

Labels after a graph's first 1,024 spare a query no policy.
