# Lists of booleans became false

## Who found it

The tester of the clients, the connectors and the operator's tools, a model.

## How it showed

In an array of a domain over `boolean[]`, each inner list was stored as `false`.

## Cause

Every text but `t` was read as false.

## Fix

Only `t` and `f` are booleans, so such a value stays PostgreSQL's text, with a warning. The parsers of numbers and times already refused an inner list.

## Test

`FollowTest.listsOfListsOfBooleansStayText`.

## Cost

None.
