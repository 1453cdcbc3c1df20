# A commit that was sent again after a day applied twice

## Who found it

A model, reading the limits of earlier fixes.

## How it showed

It was found by reading. A machine that sleeps stops the timer of a commit in doubt, which is then sent again when it wakes.

## Cause

The cluster forgets a writer after 24 idle hours. Neither the clients nor `abreast define` looked at the age of a request.

## Fix

They stop 20 hours after the first attempt in doubt. The clients go by the monotonic clock, the time of day and the nodes' clock, whichever has moved most, since a resumed virtual machine may not have set its own yet.
A `deadline` on every commit would also cover a copy that a paused node holds. It was turned down, since one wrong clock would then refuse all of a client's commits. [A later design](../late-attempts.md) removed that objection.

## Test

The protocol case "a commit in doubt is not sent again after the machine has slept for a day", and the three after it. `ConnectionOptionsTest` was written together with its fix.

## Cost

A node's wrong clock could [fail commits in flight](one-wrong-clock-fails-commits.md).
