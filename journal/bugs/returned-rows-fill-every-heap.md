# The rows that small commits returned filled every voter's heap

## Who found it

The tester of the core, a model.

## How it showed

Two connections each pipelined 8,000 commits of about 70 bytes, which returned a stored list of 3,900 one-letter strings. Three voters with heaps of
512 MiB all ran out of it, and again at each restart.

## Cause

An outcome held its rows as objects, which took about 200 KB for 16 KB of JSON. A voter keeps the outcomes of a whole log entry at once, also when it
replays the log, and an entry can have over 3,000 such commits. Outcomes that a retry recalled, and those that came from the leader, were decoded likewise.

## Fix

All three come from `StoredJson.decodeResults`, which now gives an `EncodedResults`. That list keeps the JSON, and decodes it anew for each pass. It also
decodes it once when it is made, so whatever failed there before still fails there. The leader sends those bytes on as they are. The table of outcomes
still stores the JSON of the decoded rows, so no outcome, digest or format changes, and no feature level is needed.

## Test

`ReturnedRowsTest` applies commits with no retry key, with one, and their retries, in a JVM of 80 MiB. The tester's script now has all 16,000 commits
apply, also with retry keys and through another voter. With 256 MiB, 24,000 from three connections applied. With 512 MiB and 18 connections, many got
`overloaded` or `unknown_outcome`, and all voters stayed up.

## Cost

The rows of a commit are decoded once more for its answer, and once more on each voter if it has a retry key. Speed was not measured.
The JSON itself is still not counted. It is at most 16,000 bytes a commit, so some tens of megabytes for a full entry.
