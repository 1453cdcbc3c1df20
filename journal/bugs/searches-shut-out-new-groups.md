# One client's searches shut out the new groups of all others

## Who found it
The tester of a fix, a model.

## How it showed
While one client's 300 searches worked through a commit of 20,000 notes, 883 of a bystander's 897 subscriptions got `overloaded`.

## Cause
A node refuses new groups while most of its groups are behind. Only a console's subject had a cap on how many of its groups counted against others.

## Fix
The cap of 50 holds for every client. For clients other than consoles, each connection is one client.

## Test
`SharesTest.itsOwnSlowGroupsKeepNobodyElseOut`.

## Cost
A node whose late groups all belong to one or two connections goes on taking groups from others. Three could still close it, until [a later fix](three-connections-close-a-node.md).
