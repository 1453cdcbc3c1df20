# A new edge's key told of a hidden edge

## Who found it
The manual listed it as a limit of policies.

## How it showed
A console made two bids. The one beside another tenant's hidden bid got a key, and the other got none.

## Cause
A statement made up a key only if the edge with no key existed.

## Fix
A statement that runs under policies now always makes up a key, if the edge's type has a policy other than `true`. Only the leader runs statements, so that needs no feature level.
To do so for every statement was rejected, since programs address the edge with no key in plain changes. So an edge that only a written permission hides is still told of.

## Test
`MergeUnderPolicyTest.aNewEdgesKeyDoesNotTellOfAHiddenEdge`, which failed before the fix.

## Cost
Such an edge takes about 65 bytes in place of 11, and its key besides. A plain `link` with no key no longer updates it, but makes a parallel edge.

A tester of the fix, a model, found that it also changed the replay of statements at level 6, under a policy that 0.9.0 had let in. It now applies only to today's edition. No test of the project's shows that yet.
