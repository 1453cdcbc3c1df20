# `abreast define` was refused once writer names were used up

## Who found it

The tester of a fix, a model.

## How it showed

With a quarter of the graph's limit taken by writer names, no definition could be changed or withdrawn for up to 24 hours.

## Cause

The retry key from the fix for `define-lands-again` is a new writer name each time.

## Fix

After a `graph_full` with no revision, the command sends the request again without the key, to that node only, so it still applies at most once. If an earlier node may have the request, it fails with `unknown_outcome` instead. An exemption in the log was rejected, since voters of 0.3.0 would decide otherwise.

## Test

`ResentPostTest.aDefineGoesWithoutItsKeyWhenWriterNamesAreUsedUp`.

## Cost

One more request while names are used up, with no failover for it. Not measured.
