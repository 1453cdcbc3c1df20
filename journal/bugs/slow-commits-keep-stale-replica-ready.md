# Repeated slow commits kept a stale replica ready

## Who found it
A tester of the fixes to replication, a model.

## How it showed
A replica that was starved of CPU stayed ready at up to 53 s behind, while the leader applied a stage of 2 s every 8 s. No release had this bug.

## Cause
The excuse from [slow-commit-unreadies-replicas](slow-commit-unreadies-replicas.md) was renewed by each busy spell of the leader, and counted the idle
time between them as the leader's own.

## Fix
Each spell is timed by itself, and the excuse ends once the lag is more than the longest spell accounts for.

Adding up the busy time was rejected, since the allowance would grow nearly as fast as a stalled replica's lag. Refusing to renew the excuse was
rejected too, since two slow commits in a row would make all replicas unready again.

## Test
`LagExcuseTest.laterSlowCommitsDoNotExcuseAReplicaThatFallsEverFurtherBehind`.

## Cost
None is known. Speed was not measured.
