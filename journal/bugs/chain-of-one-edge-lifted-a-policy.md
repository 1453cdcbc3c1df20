# A chain of one edge lifted the policy of other edges

## Who found it
The tester of policies on reads, a model, by reading the code of 0.11.1.

## How it showed
Under `(:User {id: $auth.sub})-[this:RATED]->()`, a query with `-[:RATED*1]->` showed other users' ratings, in reads and groups.

## Cause
A policy's test is dropped if the query's own pattern implies it. A chain has no variable for its edge, so `Implication` let it stand for any one edge of the policy, even for the edge under test.

## Fix
A hop whose edge is given is proved only by a plain hop with that very edge. Statements never proved anything by a chain, so no log changes its meaning.

## Test
`NeighboursTest.queriesUnderPolicies`.

## Cost
None.
