# A new copy keeps an older export's columns

This is open.

## Who found it
A tester of the changes to undo, import, `update` and the follower, a model. The new copy of 0.11.1 deleted everything, and so did not have it.

## How it showed
Two exports of a followed database were imported in turn, and a column had been dropped between them. After `--recopy --delete-own-data`, its old values were still there.

## Cause
The second export's job replaces the mapping of the first, so the [footprint](../mending-a-copy.md) lacks the column, and takes it for the user's.

## Fix to try
The import could keep the earlier mapping's footprint in the job.

## Test
The script `new-copy-keeps-an-older-exports-columns.js` of the known issues.
