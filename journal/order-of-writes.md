# A commit's writes must pass in some order

## The problem

A commit may not grant itself the right that it needs. The check guessed that from the shape of a condition, and had seven holes: [an edge](bugs/edge-granted-its-own-right.md), [a vertex and a new user's edge](bugs/write-vouched-for-itself.md),
[two more through anchors](bugs/new-user-joined-a-stored-team.md), and [two through labels](bugs/user-gave-itself-a-roles-label.md). Its random test accepted any refusal that looked plausible, and had no way to ask for one.

## The rule

Some order must exist in which each written element passes, with its new values, on the graph that the earlier changes left. A new vertex may come with some of its edges, if that gives the caller no right over what was there.
`RightsOracle` tries every order and every such group, with conditions that are Java predicates.

`WriteOrder` takes the doubtful elements back out of a layer over the commit, and admits them one by one until none is left. Only elements whose rules lie on a cycle among the written ones are doubtful, so most commits never come there.
Each is tried on the graph with all that has passed, and on the graph that the commit began on, since a commit may use a right and give it up.

## Founding

A new team with its first admin and a new user who joins a stored team are the same graph. The oracle tells them apart by testing every stored element for a new right, which no leader can afford.

| Option | Why not |
| --- | --- |
| Allow a new edge only if all anchors are new | It refuses a first admin under a condition that names both ends, and misses a pattern that starts at the new user and finds the team by name |
| Test whether the group would vouch for a copy of itself | A condition that ties its variables to `this` fails for every copy, so the test sees nothing. It errs on the unsafe side for a spelling that nobody foresaw |
| Make reads of the element's own changed values fail | An error on one path hides the element, so an admin could not promote a colleague whom the pattern passes |

So two things remain that depend on the text, and both refuse what they don't recognise. A pattern finds what has yet to pass only from a vertex that `this` determines, not by way of the caller, and only through new vertices.
And the caller is known by the condition's own tests of claims, which are run on a vertex.

The rest is decided on the data. A founding is refused if its stored end gains a right: a label's condition, or a tail of one or of the edge's own, that holds for that end only with the edge.
It is also refused if the new end is the caller, which is so if the condition still holds once all claims but that end's own are null. If no claim singles out either end, any blank vertex must do in place of the stored one.

Our first rule took any vertex with a claim's value for the caller's side. It [was wrong in both directions](bugs/new-team-took-a-stored-row.md), since a tenant's claim is on every row.

We first guessed that the old rule against rounds still held, which said that their work is quadratic. It was, for a new team with 1,000 members, until an end was tried as soon as one of its edges had passed, and only the edges that had passed were copied.

## The test

`RandomRightsTest` draws policies with cycles, roles as labels and properties that name ids. The product agreed with the oracle on 1,200 seeds of 150 commits, in both directions. We planted seven faults, and it failed for each by its eighth seed:

| Planted fault | First failing seed |
| --- | --- |
| An edge between stored vertices is not ordered | 0 |
| A new vertex finds itself | 0 |
| An edge vouches for itself from either end | 7 |
| A new vertex finds another that has yet to pass | 1 |
| The element has its old labels | 1 |
| One operand of an `OR` stands in for another | 1 |
| Only a rule's own label makes a cycle | 7 |

Its first run found that a first admin was refused if the pattern had two hops and named both ends. A pattern of an edge's condition may now be read from either end.

## Cost

These are the largest batches that fitted one commit's steps, found to within 5%.

| Batch | 0.11.1 | Now |
| --- | --- | --- |
| Members of a stored team | 4,250 | 3,375 |
| Members of a new team | 3,750 | 3,000 |
| New teams of one admin | 187 | 163 |
| New folders in a stored one | 2,312 | 2,000 |
| New rows, whose edges anyone may write | 3,375 | 3,125 |
| New rows, whose edges need a member | 2,750 | 2,875 |

A commit may now use a right that it has soundly gained, so it can move a folder into a new parent. A founding still gives a right over stored rows that name the new team's id in a property, since nothing leads from a team to those.
