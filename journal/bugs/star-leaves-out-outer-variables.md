# In a subquery, `WITH *, count(*)` made a row from none

## Who found it

The tester who compared the checker with Neo4j 5.26, a model.

## How it showed

`EXISTS { MATCH (u)-[:MEMBER_OF]->() WITH *, count(*) AS n WHERE n < 3 RETURN n }` was true for a user in no team.

## Cause

A star stood only for the subquery's own variables, so the aggregate had no key.

## Fix

Such an aggregate gets a constant key if the subquery has outer variables.

## Test

`MendedMeaningsTest`.
