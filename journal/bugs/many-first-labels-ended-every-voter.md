# One commit of many first labels ended every voter

## Who found it
The tester of the fixes to indexes and constraints, a model.

## How it showed
A label had 100 constraints, and one commit gave it to vertices of 10,000 first labels. A voter with a heap of 256 MiB ran out of it, and again at its next start. Release 0.9.0 has this too.

## Cause
The writer keeps several objects for each pair of a constraint and a first label, and nothing limited the pairs.

## Fix
Level 9 allows 10,000 pairs, and counts them after each change, before any of those objects is made. A graph that has more already takes every commit that adds none.

## Test
`ManyFirstLabelsTest`.

## Cost
It is a new limit, and logs of earlier levels replay without it. A key that includes `id` is still looked up under each first label, which is slow with thousands of them.
