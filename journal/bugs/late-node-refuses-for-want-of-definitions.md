# A late node refused a plan, and a console's own query, for good

## Who found it
The new scripts in `testing/odd-nodes`, which a model wrote. A tester, also a model, had once seen the second refusal at a follower.

## How it showed
Just after a `define`, a replica that had yet to hear of it answered `explain` for the new name with `bad_request`.
After the cluster's first policy, it answered a console's own read or group with `forbidden`. Clients try neither again.

## Cause
A read catches up before it refuses a name. But `explain` didn't take that way, and a console's own text wasn't counted as resting on definitions.

## Fix
Both now ask the leader for its revision and wait for it, before they refuse.

## Test
`LateNodeTest` and `testing/odd-nodes/scenes/late.js` failed without the fix.

## Cost
Such a refusal takes a round trip to the leader. With no leader it is `unavailable`, even for a console's text that is merely misspelt.
