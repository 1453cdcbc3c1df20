# CI passed scripts that had tested nothing

## Who found it
A model that read the tests for what they leave open.

## How it showed
CI excused a scene that could not be set up in 22 of the 30 scripts that try to lose a commit, and in all four of the odd nodes. A script that was killed after ten minutes counted as such a scene.
So a change that kept a cluster from starting, or that hung it, would have passed them.

## Cause
The excuse was added to keep CI steady on a busy machine, and it had no limit.

## Fix
The runner excuses no broken scene. If the script says that its scene depends on timing, it is repeated once, alone, after all the others. A second break fails the run, and so does any hang.
Only a known bug that strikes by chance may still fail to show.

## Test
The runner was tried on scripts that break once, break always, hang, and show a bug.

## Cost
A broken scene makes its job longer by one run of that script.
