# Undoing a bad write

## The problem

A tester cancelled 61,000 live loads by mistake. Taking that back took a second cluster from a backup and a script, and it reopened a load that had been assigned since. `restore --until` is exact, but drops every later commit.

## The options

| Option | Verdict |
| --- | --- |
| `update` writes the old values beside each row | Not built. It would cover no other write, double the commits' size, and leave personal data where a purge doesn't look |
| Compare the graph before the bad write with the one after it, and apply the difference | Not built. Good commits lie between an update's batches, and constraints need not hold for pieces of a whole difference |
| Send each inverse under guards, and read the conflicts from the refusals | Not built. Each conflict costs a round trip, "already undone" looks like a conflict, and there is no dry run |
| **Revert each bad commit by a three-way merge, the newest first, on the archive's copy of the graph, and send it under guards** | Built. The constraints held before each bad commit, so they hold after its inverse unless a later commit is in the way |

The command needs no new format and nothing on the nodes. Its price is a running archive, and memory for the graph.

## What counts as a conflict

Comparing values is not enough. A bad write takes a load off its truck, and a good one gives that truck another load. No value clashes, and the undo would book the truck twice.
Counting any new edge of that type as a conflict fails on hubs, whose edges change all the time. So the rule covers only an end at which the removed edge was the only one of its type and direction.

The first design undid each connected set of edits whole. One neighbour that had been deleted since would then keep a deleted hub from coming back. A deleted vertex is now a part by itself.

The first guards asked for the bad values by equality, so a NaN, as from a division by zero, could never be undone. `UndoTest` found that.

## The dry run

A count of the matches would be cheap, but says nothing of errors, constraints or `MERGE`. `update --dry-run` runs the real batches on a backup in the command's memory, and sums up the same differences that `undo` reads.

## Acting for a user

The user shares the field of the write's name, after a byte that no UTF-8 has. So no block's layout changes, and an older node that met one would only show an odd name. A subject such as "billing for ann" was rejected, since a token could have that subject too.

## One run of an update

An update's name comes from its text, so `--update` with no end first took back every later run of the same statement too. It also reported success from an archive that ended halfway, and left the bookmark, after which the update skipped the undone rows.
It now stops where the bookmark is deleted. If the archive doesn't reach that, it deletes the bookmark itself, under a guard that the update has gone no further.
