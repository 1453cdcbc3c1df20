# Checking the tests that 0.10.0 changed

This release removed the inference of permissions, mixed clusters below level 10, and the connectors' bookmarks. Many tests changed with them.
Someone who wrote none of that read the diff of every changed or deleted test, script and checker. The question was whether all that should still hold is checked as strictly.

No limit, timeout, workload or seed was changed to get a pass. Five checks had been lost or loosened on the way.

## Restored

| Where | What was lost | Now |
| --- | --- | --- |
| `testing/odd-nodes` | With an older voter, whatever needed the next level had to be refused and leave nothing. That went with level 7, and nothing took its place at level 10 | A mark, `writable`, `sortsAfter` and a job's step must be refused there, and apply elsewhere |
| `ClaimErrorsTest` | The cases in which one condition spares another's error were only compared with the same engine, so a wrong answer in both spellings passed | They have their expected answers again |
| `FollowEdgesTest` | A copy in steps that starts again deletes in pages, in a heap of 128 MiB, and passes over a second label. The pages remain, but their test went | It is back, with `--recopy` |
| `order.json` | The runners now ignore a `follows` that a case doesn't name, so "sent as it is" checked nothing | It names `null` |
| The audit's deadlines | They left out the sum of all pauses, and the audit's own long turns count as pauses. With turns of 200 ms, 2 s became 20 s | Pauses move a deadline by 2 s at most. A longer silence was always excused |

`copy-from-before-grow-leads-alone.js` had also lost its wait for a lasting answer, and has it again.

## Accepted

- **Gone with their behaviour:** the tests of refused forms, slack and written permissions, of commits that wait below level 10, of peers and nodes before 0.9.2, of comparing keyless edges, and of five shortcuts.
  The deleted leak scripts are cases under policies in `ClaimErrorsTest`, `HiddenErrorsTest` and `TenantsTest`.
- **Stricter:** an import refuses any keyless edge that meets a stored one, every early folder asks, and the oracle checks rows under policies. Waits on conditions replaced sleeps, with the same assertions.
- **Checkers that see their own pauses** are looser than before by just the measured pause. A node that is late by less than a pause in the same window now passes.
  The fault suite counts only time in which none of its threads ran, so its own work can't stop its clock.

## Narrower than before

- `best-replica.js` recovers folders that 0.9.3 wrote, so it no longer tests what this release's replica writes. Its scene needs a voter of 0.7.0.
- `upgrade-doubts-old-partition.js` left CI, which had excused its every outcome.
- The audit's policy on jobs has `writable: true`, so it tests no refusal of a write by a policy. It never did.
- `FollowLocksTest` no longer bounds the age of the wait at which its migration begins. On a starved machine it can miss its deadlock and pass, as it could before.

## Two scenes that broke under load

`plain-histories.js` got `unknown_outcome` for a megabyte of ballast, since the leader changed. Its steps sent each put once. They now send it until it has a lasting answer, which is safe for a put.

In one run of `old-pair-is-cut-off.js`, the three voters gave no answer for 40 s after their pause, and their logs were not kept.
We suspected the election, a voter that is ready before it may vote, and the warm-up that the pause breaks off. All three guesses were wrong: seven runs at a load of up to 340 had an answer within 1.6 s.
An eighth failed in the same way, and showed that all three had exited with 129. It ran in the background, and its shell ended during the pause. That orphans the process group, and what is stopped in it gets SIGHUP, as a trial with `sleep` confirmed.
The first failure had probably the same cause, though nothing is left to prove it. Nodes now have a process group of their own. The 40 s stay, and a voter that has exited counts as a bug, which CI can't excuse.
