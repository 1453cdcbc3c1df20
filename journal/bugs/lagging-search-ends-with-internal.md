# A lagging view of paths ended with `internal`

## Who found it
The tester of the core, a model, saw it once on an overloaded voter.

## How it showed
A group that watched the cheapest paths from one depot ended, and the log said "a row left a sorted bag that didn't hold it".

## Cause
The view's old revision left history in the middle of an advance, and a deleted depot's handle went to a new vertex. The search then took back a row with the new vertex's id.
An advance checked its old revision only at its end, which it never reached. No wrong row could be pushed. We found this by reading, and the test gives the same message.

## Fix
Any failure of an advance makes that check too, so the view starts over.

## Test
`LostHistoryTest`.

## Cost
None.
