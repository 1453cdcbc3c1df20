# Ended groups kept their views

A late group asked the coordinator for a heartbeat twice a second, and the coordinator took 64 commands in a turn. On an overloaded node that queue grew without bound.
The groups that the node ended waited in it, so ending them freed nothing, and it went on to end nearly all. After 9,500 of 10,000 had gone, it still had every view.

A group now asks once for each cut, and only starts are limited to 64 a turn. A view that is far behind goes with its last group.
`FallingBehindTest.oneTurnRidsANodeOfTheLateViewsOfManyGroupsThatHaveEnded` checks it.
