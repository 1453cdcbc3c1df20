# Rows entered or left a partition outside the stream

## Who found it

The tester of the PostgreSQL follower, a model.

## How it showed

A partition was changed while unlogged, or loaded before it was logged, and the follower went on without those changes. A filled partition that was attached and detached while the follower was down gave a revision that PostgreSQL never had.

## Cause

`SET LOGGED` leaves only a new file in the catalog, as `VACUUM FULL` does. An attach that is undone leaves nothing.

## Fix

Where the catalog can't tell, the rows do. `Audit` takes a snapshot, reads the stream up to it without applying it, and compares. See [the journal](../following-postgres.md#partitions-that-the-catalog-cant-vouch-for).

For an attach that is undone, the first batch of a start reaches to the end of the backlog, so no revision falls between the two steps. **That holds only up to 32 MiB of rows.** The rest is still a known issue.

## Test

`FollowPartitionsTest`: `changesToAnUnloggedPartitionStopItThoughItIsLoggedAgain`, `soDoesAPartitionThatIsLoadedBeforeItIsLogged` and `noRevisionFallsBetweenAnAttachAndItsDetach`.

## Cost

After a `TRUNCATE` or a rewrite of a partition, the follower reads its backlog twice, counts the table, and applies nothing meanwhile. Migrations of that table wait for it. It holds a digest of each row of that table in the backlog.
