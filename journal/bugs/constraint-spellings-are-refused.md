# Two of Neo4j's spellings for constraints were refused

## Who found it

A tester that came to the manual as a user of Neo4j, a model.

## How it showed

The manual calls the commands "the same". But `CREATE CONSTRAINT $name` and `SHOW UNIQUE CONSTRAINTS` were refused.

## Cause

The commands' parser saw no parameters, and knew no kinds.

## Fix

The node that takes the commit puts the name in, so the log's format stays as it is. A listing filters its rows by their type.

## Test

`ConstraintStatementTest.aListingMayAskForOneKind`, and the acceptance test `ConstraintsTest.aParameterMayNameAConstraint`. Both failed first.

## Cost

Nodes of earlier releases refuse both spellings.
