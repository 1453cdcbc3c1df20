# A rerun that was still connecting applied every line twice

## Who found it

The tester of the connectors, a model. The manual had it as a caveat.

## How it showed

An import was paused, and its user ran it again. The first woke and finished before the second had connected. Both exited with 0, and every `add` had applied twice.

## Cause

A run knew of another's end only from the revision at which it had itself connected.

## Fix

The commit that deletes the bookmark, after `Loaded`, takes its seq from the machine's clock. A new run tries a seq from the time at which its process began, and loads nothing if that has been passed. A time in the future is ignored, since it comes from another machine's clock.

The cluster's clock was considered, since it needs no agreement between machines. But it stands still in a sandbox or after a leader with a fast clock, and a deliberate second import would then be refused.

The start is that of the Java process, so the few milliseconds of the launcher's script are not covered.

## Test

`ImportRerunTest.norIfTheEarlierRunEndsBeforeItHasConnected`.

## Cost

An import that is not safe to repeat takes one more refused commit and one more writer's name.
