# One console's refused commits held up other tenants

## Who found it
A model that gave subjects their shares, by reading.

## How it showed
One console kept calling a named write that deletes a hub of 30,000 edges and then fails. All 102 writes of another tenant, each of which deleted 1,000 edges, got `overloaded`.
A first try with the same write in Cypher showed nothing, since the subject's share of the time for Cypher held it back first.

## Cause
The log's shares for refused commits and for searches in guards had one debt each, which the busiest subject kept at its limit.

## Fix
From feature level 5 each subject has a debt of its own for both, by [the rule for Cypher](console-takes-all-turns.md), which is now the class `SubjectDebts`. It is counted from the log alone. The first long commit of another client may still have to wait once, since that is what shows that the time is wanted.

## Test
`RefusedWorkTest.oneSubjectsFloodLeavesTimeForAnotherAlsoAfterARestart`.

## Cost
Checkpoints of level 5 have a new register, `SUBJECT_REFUSALS`, of at most about 8 KB. While others want the time, a subject gets three quarters of it. Speed was not measured.
