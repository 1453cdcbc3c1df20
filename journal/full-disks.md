# Full disks

## The problem

All voters hold the same data, so disks of one size fill together. With 8 MiB left on each and a writer of 200 KB values, every voter exited, and did so again at each start.
Consoles lost a graph that was whole in memory, and no metric had told of the free space.

## Options

| Option | Why not, or why |
| --- | --- |
| Lower the graph's limit in the log, so that apply refuses growth | It would have needed no new check. But the writer above only overwrites, which that limit allows, and a refused commit is in the log already. |
| Refuse once any voter is short | One disk that another program fills would stop all writes, where today it costs one voter. |
| Answer `overloaded` | Clients would go on by themselves. But they keep their order, so a delete would wait behind a write that is sent again and again. |
| **The leader refuses before the log, with `graph_full`, while no majority has room** | Clients and `abreast update` know that code. With no revision, it says nothing of an earlier attempt. |

Followers add their room to the request for the leader's revision, which they send four times a second. The leader subtracts what it has taken since.
A voter wants room for a whole checkpoint, since only a checkpoint lets it drop log. The draft that it is writing counts towards that, or each checkpoint would refuse commits.

A delete is told by its form, before its queries run: no put, no link, and none of the words `CREATE`, `MERGE` and `SET`. Deciding by the changes that it comes to would be exact,
but a decided commit has its place in the sequence, and taking it out makes those after it void. Passing any commit that deletes something would let ordinary traffic, which moves edges, use up the reserve.

Release 0.12.0 moved the check to the moment when a commit is settled, just before it would get its place, so nothing after it is void.
It is [charged by its decided size](bugs/deletes-filled-the-disks.md), told by its parsed clauses, and [looked up](bugs/repeat-on-a-full-disk-was-called-refused.md) if it is refused.

## When another program fills the disk

The ballast of 8 MiB is deleted at a start, before an append that would not fit, and by a check ten times a second. A larger one would cost every test's voter that much writing.
Two of the node's own writers would have taken the freed room at once: the zeros of the next segment, and a checkpoint that can't fit. Both now leave 4 MiB for the log.

## Figures

| Scene | Before | Now |
| --- | --- | --- |
| 8 MiB left on three disks for 40 s | voters exit at every start | no exit, and all three answer a fresh read |
| every byte taken under writes, and one voter killed (`testing/old-disks/voters/full-disks.js`) | not run | no exit, a delete applies, and writes resume once the filler is gone |

## What is left

A voter whose disk alone fills still exits. A program that goes on writing takes the ballast's room too, and on a file system that compresses, its zeros hold none. A replica has no ballast, since it already keeps refused blocks in memory.
