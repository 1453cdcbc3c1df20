# A folder's right overrode a document's denial

## Who found it
The tester of policies on reads, a model, by reading the code of 0.11.1.

## How it showed
A policy went from a document to its folder, and on to the user by a long chain whose steps tested `NOT (this)-[:DENIES]->(g)`. A group's totals and rankings of one folder included denied documents.
With one plain edge to the folder, reads and groups got `internal`.

## Cause
`HubPermission` tests the rest of a policy once for the folder, if that rest doesn't name the document. It looked only at the pattern's conditions, and the steps of a long chain are in its hop's search.

## Fix
It now looks at everything in the rest of the pattern, with the walk that lists all of a tree. It also takes only a pattern with no barrier of its own.

## Test
`NeighboursTest.queriesUnderPolicies`.

## Cost
Under such a policy, each console has its own ranking of a folder.
