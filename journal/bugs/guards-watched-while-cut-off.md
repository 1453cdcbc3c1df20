# A node that was cut off began to watch long guards

## Who found it
The tester of a fix, a model.

## How it showed
By reading, and then in a unit test. No release had this.

## Cause
[The room for long guards](long-guard-on-full-leader.md) spared them every reason to refuse a group, and not only those of load.

## Fix
They are spared only those of load.

## Test
`TightRoomTest.guardsAreStillRefusedByANodeThatIsCutOff`.

## Cost
None.
