# A cheap group was called too expensive for what others asked

## Who found it
A fixer, a model. It is what [the fix for a lost part](shared-part-too-dear.md) left.

## How it showed
Four consoles shared a part, and three of them became too expensive. The fourth, whose one short row never changed, ended with `too_expensive`, which no client sends again.

## Cause
After three failures, `Fallback` gave the last one's error to the views that had not tried.

## Fix
They end with `overloaded`, so their clients subscribe again, [once](runaway-groups-come-back.md). Trying them all in turn was rejected, since [their groups would stand still for minutes](one-cheap-view-frees-a-runaway-part.md).

## Test
`SharingTest.aViewThatEndsUntriedIsNotCalledTooExpensive` failed before.
`testing/known-issues/tenants/cheap-view-ends-with-a-shared-part.js` shows what is left.

## Cost
A cheap view still ends as `too_expensive` if three more fail before it at its second try.
