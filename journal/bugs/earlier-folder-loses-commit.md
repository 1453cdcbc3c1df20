# A folder of a development build opened with commits missing

## Who found it
An earlier tester, a model. The tester of the operator's tools, also a model, wrote the script.

## How it showed
Commit 0f39b6a, which also calls itself 0.3.0, acknowledged a commit under an `unchanged` guard. A later build opened its folder without a warning,
dropped that commit, and gave out its revision again.

## Cause
The guard's digest changed from 8 bytes of FNV-1a to 64 digits of SHA-256 with no new feature level. A replay misread the old form, and refused the
commit.

## Fix
A voter whose folder has no witness, which means that no release since 0.4.0 has applied its log, first searches that log for a digest of the old
form. If it finds one, it halts before it changes anything, and says to take a backup with the earlier build and restore that. `recover` refuses too,
unless it is given `--accept-replay`.

Deciding the old guard again was rejected. That build also counted some steps differently, so its digests alone would not make the replay exact.
[Another mark of that build](development-folder-loses-commit.md) was found later.

## Test
`ReplayTest.aLogWithTheDigestsOfADevelopmentBuildIsRefusedWithARemedy` and `aLogWithTheDigestsOfAReleaseOpensWithoutAWitness`.

## Cost
The first start on a folder of 0.3.0 or earlier reads the log after the checkpoint once more. That was not measured. A folder of that build which
0.3.0 has since run on is refused too, while the entry is in its log.
