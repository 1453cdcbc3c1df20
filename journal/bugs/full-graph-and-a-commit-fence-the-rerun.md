# A rerun after a full graph can be told that another run has ended

## Who found it

A tester of the fixes to the import, a model.

## How it showed

The rerun began at the revision of the refused run, another client committed while it checked its files, and it loaded nothing.

## Cause

The refused claim used up the seq, and any newer revision is taken for another run.

## Fix

Each revision has 63 seqs for first commits, and a run tries them in turn. The seq with which a run ends is above them all.

## Test

`FullGraphTest.anImportThatAFullGraphRefusedIsNotTakenForOneThatEnded`.

## Cost

A run that is overtaken sends 63 commits that are refused before it says so.
