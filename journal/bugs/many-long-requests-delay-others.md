# Thousands of long requests held up other clients' reads and new groups

## Who found it
A fixer of the views, a model, by reading the code.

## How it showed
One client sent 3,000 subscriptions or reads, each with a query of 300 columns of its own. A bystander's reads and new groups waited for 17 to 25 s.

## Cause
The first slice of a request's parsing and planning counts as brief, so all of them queued on the slow lane at once.

## Fix
A client has at most two such tasks for each thread in that queue, and its others wait in order.

## Test
`LongPlanningTest.aSmallReadPassesManyRequestsOfOneMember`.

## Cost
Each request takes a lock twice more, which was not measured. The bystander now waits 1.1 s at most, on a busy machine. Thousands of separate clients can still fill the queue.
