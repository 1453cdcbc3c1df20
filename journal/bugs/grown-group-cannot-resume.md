# A group that had grown past 16 MiB could not resume

## Who found it

The tester of the clients, a model.

## How it showed

A lost connection threw an uncaught exception.

## Cause

Each modify was checked against the limit of a request, but a resume sends all members in one.

## Fix

Both clients refuse the modify that would pass the limit, with `too_large`, and the group goes on. They keep an upper bound of the size, so the members are measured again only near the limit.

## Test

`watch.test.js` and `ClientTest.aModifyIsRefusedIfAResumeCouldNotNameAllTheMembers`.

## Cost

Each modify is encoded once more; not measured.
