# One commit that made a console greedy ended another tenant's shared view

## Who found it
The tester of a fix, a model.

## How it showed
Ann opened a view first, and Bob used it too. One commit filled her 1,000 other views and added rows to that one. His only group ended with `overloaded`.

## Cause
A view got [a stand-in](greedy-console-ends-shared-view.md) only if its payer already held much when the advance began.

## Fix
Every advance names one, if the view has another user: the first that holds little, or else the one that holds least.

## Test
`TightRoomTest.aSharedViewOutlastsAFirstUserThatTurnsGreedyWhileItAdvances`.

## Cost
Each advance looks at the view's groups until it finds such a user, which is mostly the first or second. Not measured.
