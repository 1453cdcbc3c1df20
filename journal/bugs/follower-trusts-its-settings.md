# The follower trusted settings that it never checked

## Who found it

A review of how the code uses its libraries, by a model.

## How it showed

With `track_counts` off, a partition could come and go unseen. A URL with `channel_binding=require` connected without it, and one with `binaryTransfer` or `ApplicationName` replaced the follower's own setting.

## Cause

The follower counts deleted entries of the catalog through PostgreSQL's statistics, which then stay at zero. The driver ignores an option that it doesn't know, and lets the URL override its caller.

## Fix

The statement that counts also reads `track_counts`, so a change of the setting while the follower runs can't slip between a check and a count. A follower with no partitioned table never counts, and goes on as before.

A URL may hold only the driver's options for reaching the server and signing in. A list of forbidden ones was rejected: `prepareThreshold=-1` also turns binary transfer on, and each new driver may add another.

## Test

`FollowDoubtsTest.withoutTrackCountsItStopsUntilTheyAreBack` and `FollowTest.anOptionThatWouldBeIgnoredOrOverrideItsOwnIsRefused`.

## Cost

A URL that was written for `psql` may need an option respelt or left out. The error says which.
