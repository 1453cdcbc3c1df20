# Refused commits filled a client's heap during an outage

## Who found it

The tester of the clients and connectors, a model.

## How it showed

At 20,000 commits a second to a paused node, a Java program with 256 MiB died in about 15 s. JavaScript grew likewise. No release had this bug.

## Cause

[The chain behind `sync()`](sync-misses-open-commit.md) held each commit that had ended, with its error, until all earlier ones had.

## Fix

`OpenCommits` only counts them, in one batch for each `sync()`.

## Test

`ClientTest.aCommitThatHasEndedIsNotKeptBehindAnOpenOne`, and `open-commits.test.js`.

## Cost

None.
