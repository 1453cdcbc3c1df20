# While no node could be reached, the next user's component showed the former user's rows

## Who found it

A tester of the changes to the clients, a model.

## How it showed

A token expired while the network was down, and a component that was mounted for the next user got the old rows. A paused component in a hidden `Activity` also showed them for one frame after the next user's token had come.

## Cause

Only a node's refusal counted as the end of a session. The shared state followed a new user only while some component subscribed to it.

## Fix

A token that is past its `exp` while the client has no node counts too. A hook gives no rows from a snapshot that is another user's.

## Test

"a token that expires while no node can be reached leaves no rows for new components", in `react.test.js`. The hidden `Activity` was checked by hand on a node.

## Cost

A user who stays offline past the end of the token gets no rows in new components.
