# A commit applied after `outcome_forgotten`, once its user had changed

## Who found it

It was a known issue of release 0.11.1.

## How it showed

A guest's payment with its own `writer` was held up on its way, and the client signed in as a user. A repeat gave `outcome_forgotten`, a read showed no payment, and then the payment applied.

## Cause

That code promises that no attempt can still apply. The clients make that so by using up the key, which another user can't do, and they gave the code all the same.

## Fix

Under another user, a repeat gives `unknown_outcome` until the latest deadline of its attempts has passed: by a revision's time, or by 4 hours on a node's clock. [The other options](../repeats-and-users.md#a-commit-in-doubt-when-its-user-changes) add to the protocol or harm sound commits.

## Test

The protocol cases of `tokens.json` "a commit in doubt with a writer of its own is not sent again as another subject's" and "a former user's commit is called forgotten only once its deadline has surely passed".

## Cost

A loop that repeats while the outcome is unknown runs, once a second, until the former user is back or up to a day has passed. It sends nothing meanwhile.
