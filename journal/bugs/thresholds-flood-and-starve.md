# Readings below every threshold stopped the groups that had alarms

## Who found it
The tester of the bounds of routing, a model.

## How it showed
With 5,000 views of the form `t.temp > $p`, and 2,000 harmless readings twice a second, most groups got one push in the whole run. It was never released.

## Cause
The bounds of routing counted each watch that a region turned away, which takes a nanosecond, like one that woke a view. So every commit was a flood, and all the views started over.

## Fix
Only the watches that an event gets as far as are counted.

## Test
`FloodTest.aBulkCommitThatConcernsNoViewStartsNoneOver`.

## Cost
Turning watches away has no bound in time, as in 0.3.0.
