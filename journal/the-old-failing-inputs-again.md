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

We then ran all the copies on `8bfc5f63`, at a load average of 120, and 395 held. The two failures were the same, and so were five of the mixed clusters. The sixth held with 0.9.3 as the earlier release.
Three others hold as written, and our copies spoiled them: a script that accepts a refused definition was given the mark. The last two lost to the load, one in its set-up and one by 19 ms.
We ran those five once more as written on `4a48beee`, on quieter cores, and they held. So did the upgrades from 0.9.3, 0.10.0 and 0.11.0.

## Scripts for the known issues

Fifteen rows of the known issues that had no script got one. Two first drafts showed nothing true. One took `unknown_outcome` for a bug, where only a second call reports `outcome_forgotten`.
The other's control failed, since a read that uses the clock takes a revision too. The rows that still have none need a rare moment, a full-size load or a build of 0.10.0.

## The soak

`scripts/soak.mjs` passed its 30 minutes on `8bfc5f63`, on a crowded machine. Every node's memory, disk, files and threads stayed level, at about 1,050 MiB a node.
