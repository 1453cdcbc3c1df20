# A resend was refused during an upgrade

## Who found it

The tester of the first fixes to Cypher's meaning, a model.

## How it showed

A statement that only the first edition accepts committed through an old voter. Its resend through an upgraded one got `bad_query`. No release had this.

## Cause

The node that took the commit checked it by the newest edition, before the log was asked for an earlier outcome.

## Fix

That node accepts what any edition accepts. The log refuses the rest by its own level, after it has looked for a retry. New definitions are still checked by the newest.

## Test

`EditionsTest.aStatementThatIsNowRefusedStillReplays` encodes such a statement.

## Cost

Such a statement takes a place in the log before it is refused.
