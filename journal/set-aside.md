# Setting an entry aside

## The problem

Release 0.2.0 had commits that halted every voter, again at each restart. Those are mended, but there will be another, and the
only way out was a backup. Skipping an entry is safe only if no voter applied it: one that did may have acknowledged its commits.

## What counts as proof

"Every voter fails on it now" is not enough. A voter may have applied it yesterday with more memory, and fail only on replay.
A record written at the moment of failure misses a voter that was killed, or that hung. So each voter keeps the highest index that
it has ever applied, and raises it before the entry's effects can be seen. A flush for that would double the flushes of each entry.
Mapped memory costs a store, and holds for as long as the machine is up. The file names the boot for which it holds, and
is flushed when the voter starts, halts or stops.

## How the voters agree

None of the first three was built.

| Option | Why not, or why |
| --- | --- |
| A list of entries to skip, in each folder | A voter without the list, such as an emptied one, would fetch the entry and apply it. |
| `recover`, stopping short of the entry | It makes a new cluster, so every replica copies the graph and every client must start again. |
| Voters exchange statements, and promise not to apply it meanwhile | It takes two rounds by hand, and a way to withdraw a promise. |
| Each voter checks itself, and ends its own log before the entry | Chosen at first. |

The last needs no agreement. The restart rules already treat every starting voter as a possible old disk, and with no leader they
wait to hear from all. So if one voter keeps the entry, the others get it back. The price is that later entries go too, but none
of them was applied either.

## Why the voters now compare notes

That reasoning had a hole. A voter that refuses protects the entry only if it still holds it, and one whose disk was lost does not. So the
command now leaves a mark, and the log is cut at the next start, once every voter has shown the same mark. The operator's steps are the same.
The mark is the promise of the third option, and it is withdrawn when the voter takes part again.

Passing every voter's proof on the command line would have needed no new message, but it changes the steps, and a proof can go stale.
Cutting the log at once and refusing to start would have left the cluster down, with the entry outside any log.
