# One cheap view turned a runaway part into hundreds of runaway views

## Who found it
The tester of a fix, a model.

## How it showed
200 consoles shared their team's sum, one commit made it run away, and the first console left the team. The other 199 groups stood still for minutes. 0.5.0 ended them in seconds.

## Cause
The fix of [shared-part-too-dear](shared-part-too-dear.md) let all the views of a lost part go once one had a result, and counted no failures after that.

## Fix
`Fallback` lets four try at a time after the first result, and goes on counting failures. Three end the views that have not tried, and every 16 results allow one more.

A window that doubles was rejected, since a run of cheap views would open it for as many runaways. So was counting only failures in a row, since cheap views between the runaways would keep all the others waiting.

A new view that has lost its part also passed the check for a full node, which took it for a view that was under way. It is now refused like any other new view. By itself, this and the limit of four kept the node of
[many-large-views-kill-a-small-node](many-large-views-kill-a-small-node.md) alive, but not with a query that shares nothing.

## Test
`SharingTest.oneThatIsCheapDoesNotLetAllTheOthersTry` and `newViewsThatLoseTheirPartDoNotStartOnAFullNode`. `aFewThatAreTooLargeAmongManyCheapOnesEndAlone` guards the other side.

## Cost
The script's groups end after 6 s. Cheap views of a lost part come back four at a time, which was not timed. A cheap view still ends, as in 0.5.0, if too many before it are too expensive.
