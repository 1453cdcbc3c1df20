# On a quiet cluster, a commit waited far longer than it was told

## Who found it

The tester of a fix, a model.

## How it showed

After one commit with 200 searches of a hub, the next search was told to wait 9 s, and committed after 46 s. No release had this for searches.

## Cause

The log's shares were paid off by the age of the table of outcomes, which gains at most a second for each entry.

## Fix

From feature level 3, the time that this age leaves out pays off all three shares: searches, refused work and queries.

## Test

`RefusedWorkTest.oneWaitIsEnoughOnAQuietLogThatRemembersAnOutcome`.

## Cost

None is known. Speed was not measured.
