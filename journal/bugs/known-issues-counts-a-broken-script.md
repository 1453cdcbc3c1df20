# The known-issues suite took a script that could not load for its bug

## Who found it
A model that fixed the accounts of memory.

## How it showed
A script whose `require` failed was reported as "failed as expected". One that did not exist had been too, though by now that ended the runner with a bare error.

## Cause
Node exits with 1 when it can't load a script, which is also the status for a bug that shows.

## Fix
The harness prints a line when a script's own verdict is that the bug showed, and the runner requires it. A script that does not load fails the run even if it depends on timing. Missing names are refused before anything starts.

## Test
Tried by hand, with a missing script and one that requires a missing file.

## Cost
None.
