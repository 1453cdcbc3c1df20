# A Java feed never passed a revision of over a million changes

## Who found it

The tester of the client libraries, a model.

## How it showed

After a stage of 1,050,000 puts, the feed reconnected for ever with no error.

## Cause

The client read the feed by the rules of a request, which has at most a million changes. A stage may have five million.

## Fix

The feed is read without a request's limits.

## Test

`ResponseJsonTest.aRevisionOfTheFeedMayHaveMoreChangesThanARequest`.

## Cost

None.
