# One new property name wiped all history

## Who found it

The tester of what a commit does, a model.

## How it showed

After a vertex with 20,000 keys was deleted, the next new name made revisions that were seconds old `compacted`, and ended change feeds. A refused commit did it too.

## Cause

A new name takes the number of an unused one, and each node forgot every revision that had used the old name.

## Fix

A node keeps the old property name beside the dictionary for as long as its history needs it, and readers resolve names at their own revision. Reusing only old names was considered, but each node chooses the length of its own history, and all must number names alike.

Labels and edge types still end history when one is replaced, which takes 16,384 unused ones of that kind. Their numbers are part of the handles that views keep, so a view must not advance across the change.

## Test

`NameHistoryTest`, which also runs with shrunk thresholds.

## Cost

Old names may take a sixteenth of the heap, and past that history gives way. It changes no outcome, and needs no feature level. Speed was not measured.
