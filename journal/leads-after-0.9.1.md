# Leads that the testers of 0.9.1 left

All the testers were models. None of these has a script. Most come from reading alone, and those that were seen say so.

## Could be a loss or a wrong answer

- An empty or lagging voter has no witness, so it may not follow a log with a duplicate that 0.9.0 accepted.
- `CALL { WITH n WHERE (n)-->(m) ... }` reads an outer `m` that it doesn't import (seen).
- A value that is no vertex matches nothing in a pattern, with no error (seen). So a `none` guard that is given ids for vertices should always hold. `MERGE` on NaN is accepted too.
- In the follower, a batch at the audit's own position leaves `unsaved` set, which may overwrite newer facts. A keyless edge may be linked between `RowCounts.pass` and a truncate's commit.
- `Reruns.allStandStill` takes any import's progress as a reason to exit with 0. `restore` of a closed graph's backup exits with 0, while the import of its export exits with 1 (seen).
- An `alive` behind over 1.5 s of notices may make the first groups live.
- `define` accepts an unmarked guard on a total that refuses only by failing, as `RETURN 1 / (3 - n)` does.
- A replica with an empty graph still takes itself for the newest level when it encodes an ordinary commit, so it holds back no guard at level 2.
- Not tried: an update that is running when a load begins, an input file that is replaced between an import's two readings, and a voter that scans in place of an index beside voters that have it.

## Could be a stall or a false refusal

- `EntrySweep.weigh` gives a long value no weight, so one slice may hash hundreds of MB under the lock.
- `Runner` plans outside `PlanningWork.unless`. One `too_large` in `Planner.review` may end the reviews of all queries.
- `restore --url` starts another scan for a constraint at each `--timeout`, and cancels none (seen). Nothing renews a trial during its scan.
- The follower reads `--token-file` only once (seen).
- A statement whose walk may stop early gives up a short range, and can be `too_expensive` (seen).
- `COUNT { MATCH (n)-->() RETURN * }`, and a lower-case `when` after a map key of that name, are refused (seen).
- With two voters of 0.3.0 and no commit, the first definition through a new replica got `unsupported` (seen once).

## Fresh seeds

Twenty minutes of `scripts/fresh-seeds` on `86b0eae8` gave five failures. Three were of `TenantsTest`, and the two that we read are the open bug of a loop that tests hidden rows before its claim.
Seed 982635803 of `OddQueriesTest` lists all undirected paths and gets `too_expensive`, as on 0.9.0. The fifth was the script's own fault, a shared temporary folder, which is mended.

## Not covered

No tester of the fixes ran power cuts, cut links, the Java client on a slow link, or leaks by counting steps. The record under faults was made on 0.9.0 alone.
