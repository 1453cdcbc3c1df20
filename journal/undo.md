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

## Taking each element back once

Testers broke the first design in seven ways, all with one cause: it undid commit after commit, knew only values, and cut its work wherever a commit was too large or refused.

| Option | Verdict |
| --- | --- |
| Keep undoing commit by commit, with a job for the place | Not built. It mends the second run, but still puts bad values back on the way, and leaves one there if an older commit conflicts |
| Call a part done if all of it has its old values | Not built. It can't tell the undo's own commit from a deposit that happens to restore the balance |
| **Work out each element's net change, replay to the archive's end, and mark the undo's own commits** | Built |

The mark is a step that ends a job which doesn't exist, `undo-FIRST-LAST`. It needs no new format, and the archive keeps it. A marked commit cancels the writes of that range, back to the value that it restored.
Cancelling by range alone was wrong: after `--by bob`, a later `--by ann` found its writes cancelled, and did nothing. Without any cancelling, undoing two ranges one after the other would have become a conflict.

Joining every changed vertex with its changed edges, as before, lets one conflict hold up a hub. Joining none would reopen a load whose truck has gone to another. So a vertex that stays is joined only with an edge that is its only one of a type and direction.

Only the guards of a stage's last part hold when the stage applies, so a part is limited by the 16 MiB of its guards. Guards on the earlier parts would leave seconds in which a write could be overwritten, and reserving the labels would refuse other writers.
A larger part is undone in halves of its range, so it passes only through states that it really had. An import of 100,000 vertices and 200,000 edges, all connected, went back that way in 41 s on a crowded machine, and a deleted hub with 100,000 edges came back at one revision in 12 s (one run each).
The cost: such a part of one single commit now stays as a conflict, and so does all that is connected to a conflict among created or deleted vertices. An archive with a gap after the bad commits is refused, since later commits can't be known.

`RandomUndoTest` compares with a model that knows only whole graphs, with constraints, kills and further runs. Its usual 150 seeds passed at once. Six thousand more found four mistakes in the new design:

- a second run took an edge that the first had put back for a later commit's;
- a deleted vertex's edges went to a newcomer with its id, since the join asked whether the vertex was absent now;
- a second run drew other parts than the first, since it counted only what was left to do;
- bad commits that created and deleted an element hid a later bad write to a new one with that id.

A new tester, a model, then found three faults that the design had brought, and that the model of `RandomUndoTest` doesn't judge.

- With good commits between the bad ones, a truck could get two loads. The rule on only edges looked at the first bad commit alone. It now also covers an end that never had two edges before any bad commit.
- One truck that had been sent elsewhere kept its deleted depot from coming back, which is the first thing that a dispatcher would cause. Leaving out every such edge would bring a sealed document back without its seal. So it is left out only at a hub, and only if no policy can follow its type.
- A range that missed a load's first steps opened the half-loaded graph.
