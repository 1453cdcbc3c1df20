# Constraints with a condition

## The problem

A trial of a multi-tenant product stored the status `'opne'`, and linked a load to another tenant's truck. [The four kinds of constraint](constraints.md) could say neither rule.

## What the log holds

| Option | Why not, or why |
| --- | --- |
| The Cypher text, run by the statement engine | Cypher's meaning would be a stored format again, with a frozen edition for each release |
| One more kind for each need, such as a list of values or equal ends | Each would take a feature level, and none could be combined |
| A small tree of operators with an evaluator of its own | Chosen. The checker turns the text into the tree, and `SHOW CONSTRAINTS` turns it back |

The tree leaves out whatever depends on tables outside the project: regular expressions, letter case, and arithmetic on zoned times. It has no loops, so its cost follows from its size and the values that it reads.
A recorded log of 200 random conditions keeps the evaluator from changing. `ConditionsTest` compares it with queries on 1,500 more.

SQL's `CHECK` lets null pass. We require true, since `tons > 0` is null for the text `"12"`, and `a.tenant = b.tenant` is null for a vertex with no tenant. Those are the mistakes that the rules are for.

## The ends of an edge

A change to a vertex touches none of its edges, so they have to be found. A touch's mask would have been the cheap trigger, but names share its bits, and an unrelated counter on a hub would then list all its edges at each commit.
So the check asks the edit itself whether it has altered a property that the condition reads.

Each voter lists a vertex's edges in an order of its own, and an outcome must be the same on all. So such a refusal names the vertex and no edge, and the limit on edges counts whole vertices before any edge is tested.

## What we found on the way

A commit with an author was wrapped as one of level 11, whatever level it needed. Nothing had needed more before. A level-11 log would then have read a condition, and an older voter could not. The wrapper now keeps the higher level.
