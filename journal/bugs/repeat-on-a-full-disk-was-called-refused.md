# On full disks, a commit that had applied was called refused

## Who found it
The tester of the record under faults, a model, on 0.11.1.

## How it showed
A program crashed, and repeated a saved commit from a new client. The disks were nearly full by then, so it got `graph_full`, which a new client takes for final. The program would then pay twice.

## Cause
The leader refused it before the log, and only the log looked keys up.

## Fix
The leader keeps a refused commit until all before it have applied, has a majority confirm that it still leads, and reads its table of outcomes. Only a commit with no earlier outcome gets `graph_full`.

| Option | Why not |
| --- | --- |
| Log the refusal, or a bare look-up | Each takes about 100 bytes, so ordinary traffic would use up the room for deletes in under a minute. A full disk takes none at all |
| Answer `unknown_outcome` | Clients would send every write again until it timed out, and their deletes would wait behind it |

## Test
`FullDisksTest.aRepeatGetsItsFirstOutcomeEvenIfThatIsStillUnderWay`.

## Cost
A refusal for lack of room takes a round trip to a majority. It is still not remembered, so it doesn't stop an earlier attempt that has yet to reach the leader.
