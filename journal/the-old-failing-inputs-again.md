# The old failing inputs, again

Testers of earlier releases left 407 scripts, each of which once showed a bug. None of the last two releases had run them all. We ran them on 0.11.0, twelve at a time on a crowded machine.

| Outcome | Scripts |
| --- | ---: |
| held as written | 348 |
| held on a copy with a documented upgrade step: marks or policies, a forced removal, a full stop, or calling an early folder current | 48 |
| held on a copy that waits for loaded rows, since an import no longer keeps its place in a vertex | 3 |
| need a mixed cluster with a release before 0.9.3, which is now refused | 6 |
| failed | 2 |

No copy changed a check. Two scripts about leaks failed with the mark `"sees": "all"`, as the manual says that they may, and held with a policy.
The two failures are known issues, and failed on 0.9.3 too: a value of over 16 MiB stops the follower, and a hub with 900 edge types pauses commits when it is deleted.
For each edge, that delete rewrites the neighbour's record, which holds a list for every type.

## Scripts for the known issues

Fifteen rows of the known issues that had no script got one. Two first drafts showed nothing true. One took `unknown_outcome` for a bug, where only a second call reports `outcome_forgotten`.
The other's control failed, since a read that uses the clock takes a revision too. The rows that still have none need a rare moment, a full-size load or a build of 0.10.0.
