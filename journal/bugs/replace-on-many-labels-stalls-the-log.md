# Replacing the properties of a vertex with very many labels stopped all commits

## Who found it

The tester of the operator's tools, a model.

## How it showed

One commit had 100,000 puts with `replace` on a vertex with 60,000 labels. Other clients got no answer for a minute.

## Cause

Labels are stored as hidden properties, and a replace copies and goes through them all. It was charged at most 2 KiB, and nothing if it changed nothing.

## Fix

From feature level 5, each label past the 256th that a replace keeps counts as 64 bytes of the 256 MiB that a commit may rewrite. The charge comes before
it is known whether anything changed. Their number is the same in either layout, so every node refuses alike. Skipping them was not possible without a
new layout, since their numbers lie among those of the properties.

The first version charged their stored length. That still allowed over a thousand such replaces, and 1,500 took 12 s on a busy machine.

## Test

`ManyLabelsTest.aReplaceIsChargedForTheLabelsThatItKeeps`, and `anEarlierLevelDoesNotChargeForThem` beside it.

## Cost

Such a commit now gets `too_large`. Vertices with up to 256 labels are charged as before. Speed was not measured.
