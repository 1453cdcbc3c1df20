# One client's planning stopped all reads and new groups

## Who found it
The tester of load and stress, a model.

## How it showed
During three reads of 500 members with 900 columns each, a bystander's one-vertex reads waited over 20 s.

## Cause
All members of a request were parsed and planned in one task on the slow lane, which counted as brief. Planning counts no units of work.

## Fix
Parsing, planning, explaining and evaluating go member by member, and after 20 ms they take turns with the other long jobs.
A chunk of new views does the same once one of them has taken that long. Without that, the same members as subscriptions still held reads up for 11 s.

Slices by the length of the text were rejected, since every console of a storm has long texts that are already planned.

## Test
`LongPlanningTest`, whose clock moves each time that it is read.

## Cost
A reading of the clock for each member. On a busy machine, the bystander's longest read took 0.6 s beside the reads, and 1.3 s beside the subscriptions.
One member is still planned in one piece.
