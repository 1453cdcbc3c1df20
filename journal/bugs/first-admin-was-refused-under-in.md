# A team's first admin was refused under a policy with `IN`

## Who found it
A tester, a model, before the release of 0.10.0.

## How it showed
Under `this.id IN [(:User {id: $auth.sub})-[:ADMIN]->(t:Team) | t.id]`, a console could not create a team together with its first admin. The same policy with `EXISTS` allowed that.

## Cause
A pattern [comes to new elements only from a vertex that the tested element determines](write-vouched-for-itself.md). Only an equality inside the pattern counted as determining one.

## Fix
Only those rows of a list that yield the sought value matter to an `IN`. So a vertex that the list yields, or whose id it yields, is determined as by an equality.

## What stays
A stored vertex has only its stored edges to rest on. So if an edge's condition follows its own type from both ends, one commit can't move a folder from its old parent into a new one. Creating the parent first, and moving in a second commit, works.

## Test
The cases with `OWNS` in `WritePoliciesTest.aCommitCannotGiveItselfTheRightThatItNeeds`.
