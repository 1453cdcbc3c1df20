# As a value, shortestPath() to an unnamed end was not the shortest

## Who found it

The tester who compared the checker with Neo4j 5.26, a model.

## How it showed

`length(shortestPath((t)-[:ROAD*]->(:Depot)))` was 3 for a town next to a depot.

## Cause

Only ends with a name were checked for being known. The value was the first of the paths to all depots.

## Fix

An end must be a bound variable, or have a label and an id.

## Test

`RefusalTest`.
