# A follower goes on with the rows of one that shared its label under 0.3.0

## Who found it

It was known from the code, and a model reproduced it.

## How it showed

Two followers of 0.3.0 wrote different keys under one label. The vertex of one was deleted, and the other was upgraded. The first one's rows stayed.

## Cause

Users may keep their own vertices under a mapped label, and nothing marks who wrote a vertex.

## Fix

**None; it is still a known issue.** Once the other follower's vertex is gone, the graph is the same as one in which the user made those vertices. Counting the rows would stop every such user, and the remedy, `--recopy`, would delete their vertices.

## Test

`testing/known-issues/connectors/shared-label-leaves-rows.js` shows it.

## Cost

None.
