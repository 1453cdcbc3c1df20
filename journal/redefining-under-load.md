# Redefining under load

## The problem

The month has a hundred redefinitions, each with a budget of 2,000 stale console-seconds. The first ones [at full size](a-month-in-three-zones.md) scored 43,000 and 54,000. Their timelines showed two separate things.

## Commits stalled

For five seconds after the new definitions, the cluster answered 36 to 438 commits a second, and the leader counted 35,402 void ones. It had about 11,000 commits waiting at the time. With a few hundred waiting, the stall was under a second.

A named write applies only under the definitions that it was made from, so any `define` outdates all that are under way. The leader still ran them, and expected them to apply. When the log refused one, every later decision that built on it was void.
After two voids a commit waits for the log, so the queue drained at one conflict for each round trip.

| Option | |
| --- | --- |
| Let the log accept a commit whose own names are unchanged | the best, since nothing is then refused. It changes a rule of apply, so it needs a feature level |
| Expect such a commit to fail when the leader looks ahead | it would still run the queries for nothing |
| **Refuse it before it runs** | one comparison for each commit. It still goes through the log, where a retry finds its earlier outcome |

Commits that were decided before the definitions applied can still be void once.

## The score was too high

A redefined group gets a snapshot, whose `first` was the last push's revision plus one. A quiet group's last push may be 5 s old, so the bench counted it as stale from well before the redefinition.
In the first run, about two thirds of the score lay before the definitions were a second old.

The bench can't mend that, since only the node knows whether the data had changed too. A group now asks for one last cut by its old members, and takes `first` from that cut or from the definitions' revision, whichever is earlier.
It waits half a second at most, since the redefined member may be the one that makes it late. After two redefinitions in a row, or a new token, `first` is as before.

**This makes the figure truer, and no console fresher.** The time to open the new views and send every group whole is the same.

## Results

These are single runs at 200M edges, with both changes.

| | 0.11.0 | Now |
| --- | ---: | ---: |
| With about 11,000 commits waiting: the fewest answers in any of the next five seconds | 36 | 25,909 |
| The same: void commits | 35,402 | about 4,000 |
| At 20,000 commits a second: stale console-seconds, with those that were dated before the event | 81,700 | 19,000 |

The first two rows come from the leader's refusal, and the last mostly from the truer `first`. It is still nine times the budget: opening about 68,000 views and sending 40,000 whole groups takes six nodes over two seconds.
Sending only the redefined members, or opening their views before the definitions apply, would cut that. Both change the protocol.
