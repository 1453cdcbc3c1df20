# A follower went on with the rows of one that shared its label under 0.3.0

## Who found it

It was known from the code, and a model reproduced it.

## How it showed

Two followers of 0.3.0 wrote different keys under one label. The vertex of one was deleted, and the other was upgraded. The first one's rows stayed.

## Cause

Users may keep their own vertices under a mapped label, and nothing marks who wrote a vertex. So the audit of a bookmark of 0.3.0 let further vertices pass.

## Fix

The follower can't know who wrote them, but it can know that they are there. That audit now counts each label, and stops if the graph has more than PostgreSQL. The message names both
possible causes. The stop is not kept and deletes nothing, so the owner of such vertices can still pass it, with one transaction under 0.7.0.

A bookmark that a release from 0.4.0 to 0.7.0 has moved is beyond help, and the follower can't know that it is. Take one graph with a sharer's rows, and one in which the user wrote
the same vertices. Their vertices, bookmarks and slots are equal, the history that differed was dropped after a minute, and PostgreSQL never knew of either. To count at every start would stop
every user who keeps such vertices, as the manual allows. The changelog of 0.4.0 tells those who shared a label to run `--recopy`.

## Test

`FollowEdgesTest.rowsThatASharerMayHaveLeftStopItUntilTheyAreGone`.

## Cost

The first start after 0.3.0 counts each label. It also stops for vertices of the user's own under a mapped label.
