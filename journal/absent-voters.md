# Absent voters

**Problem.** [The restart rules](restart-rules.md) have a crashed voter of three wait for both others. So three ordinary events stopped the cluster until a person acted:
a crash while another voter was in maintenance, a restart after a voter had died for good, and a power loss from which one voter did not return.
Each was shown on real processes. The rule on old disks was not to bend, so the model came before the code.

## A crash beside an absent voter

| Option | Result |
| --- | --- |
| Trust a leader that has run throughout | The restarted voter may have voted for the absent one, which only seems to be down. Spin gives a term two leaders (`NO_BLOCKING`) |
| Log a change to two voters, and add the third again | It heals even a crash of both. But the two may later be a minority of five, come back on the disks of that time, and lead. That is `FORGETS_SHRINKING` in `changes.pml`, so one reboot would bar growth to five for good |
| Log a mark that the third need not be asked | The same trace, since an old disk brings the mark back |
| Let either of the two end such a mark together with the third | They commit, one goes back to its disk with the mark, and the other has never heard that it ended. We found this by reasoning. `UNBLOCKS_ALONE` is the same fault in the design below |
| **Two promises that are only in memory** | No fault in any search. `testing/spec/README.md` has the bounds |

The first three pointed the way. Whatever lets two restarted voters go on by their disks alone also lets two old disks do so. So one of the two must have been running,
and then nothing needs to be stored. Each promises the other to exchange no message of Raft with the absent voter. To Raft that is a partition, so its own safety needs no new argument.
The list of voters, the limit on growth, the feature level's wait for a silent voter and every file stay as they were.

Spin breaks the rule if any of these is left out:

- A voter vouches only once it has the term and the log that its partner had when it promised.
- A voter promises only once it has caught up, since its log must show what its earlier processes did.
- A restarted voter inherits the promise from its partner's status.
- A promise binds until the partner is known not to rely on it.
- A stop token is not left with the excluded voter, which would never hear that it is spent.

The whole exchange rides on the status that voters already give each other, and begins only when both miss the same voter. So a voter of an earlier release never causes a promise.
It waits for level 12 all the same, because a voter that went back to an earlier release would not inherit one.

We had planned to take the voter back once it has caught up. It is better to do so at its first answer, even a refusal while it loads its graph. A voter that answers can be asked
by the usual rule, so from then on the cluster is exactly as available as before.

**What it costs.** While the exclusion lasts, the absent voter and one other are no quorum. If one of the two is lost and the third then returns, the cluster waits for a write-off.
Before, it went on if the third had only been cut off, or held a good stop token. The fourth row above shows that no design can have both. A clean stop releases the partner,
so only a second unplanned failure has this effect. A crash of both still waits for the third, which is what a standby is for.

## A standby

This first design lost commits, and [another](replacing-a-voter.md) has taken its place.

The leader adds the standby and then removes the silent voter, with the checks that an operator's commands get. Removing first would bar growth to five.

The new question was the replaced voter, whose supervisor may start it again on its own disk. The promise counts such a voter towards the minority, and here no person has decided that.
So `changes.pml` got `OWN_DISKS`, where it counts as no fault.

- Our first version failed at once: a voter that had gone back to an old disk was replaced, and the model forgot that it was damaged. That disk must go on counting.
- With that mended, any number of replacements is safe, from any number of founders up to eight.
- With growth it is not. A voter of three is replaced, the cluster grows to five, and the two others go back. With the replaced one, they are all the voters of their time.
  Growth is an operator's step, so the manual has them empty replaced folders first.

The mark has no default time. One that is short enough for a test would replace a voter at every reboot.

## A power loss

Two of three can't tell "both are current" from "one is old and one lags", and four of five can't if two disks are old. Spin loses the election's safety at once when voters skip a silent one
by themselves (`WRITES_OFF_FREELY`). So a person says that the voter is stopped, and it then counts as an empty disk. That is what starting an empty voter at its address did, without the machine.

It must really be stopped. Of five, with one old disk, a written-off voter that still runs gives a term two leaders (`WRITES_OFF_RUNNING`). So every other voter checks that it has not just heard from it.

The write-off is tied to the other voters' nonces, as a round is, and is not stored. A stored one would come back with an old disk. It doesn't remove the voter either, which would leave two of three.

## Measured

Single runs of the three events, on four busy cores. Each time is from the restart or the command until a commit, and includes the start of a process where there is one.

| Event | Before | Now |
| --- | --- | --- |
| A follower is killed and restarted, 15 s after another voter stopped | never | 7.3 s |
| Both other voters are killed and restarted, 60 s after one died, with `--standby 20` | never | 8.1 s |
| Four of five return from a power loss, and the fifth is written off | never | 4.0 s |
| The same with no write-off | never | no commit in 90 s, as it must be |

## What the fault suite showed

Its first run reported pushes out of order. The cause was in the recorder, which took a handover's second dial for the client's own connection. That needs a dead node among the hints, and these faults have many.

`restart-beside-dead` required a voter on an old disk to wait. It may now rightly rejoin, so the fault accepts that only if the partner says that it has excluded the dead voter.
`RestartTest` still checks the spent token with exclusion off.

With the recorder mended, the same seed broke no promise in seven minutes at three voters, and nor did four minutes at five. `ExclusionTest` passed 40,000 seeds, and fails at its second if a promise is not inherited.
Our first test of a returning voter passed with the blocking taken out, because that voter was never admitted. It now is, by its stop token, and the test fails as it should.

## What a second round of tests showed

A voter that came back on an empty disk inherited the promise, but looked for its end only once its disk named the voters. If the absent voter returned and led before the copy was complete,
the two never spoke, and the empty one stayed unready. The model and the simulation have no voter without a list, so neither could show it.

A voter that was replaced while cut off could join in an exclusion by its old list, and a restarted voter could inherit that promise in place of its real partner's.
Real processes did not hit that window in ten restarts. A voter now promises only to a partner that lists it.
