# With a saved `cluster`, a wrong deadline was never corrected

## Who found it

A tester of the changes to the clients, a model.

## How it showed

After a sandbox's clock had been moved by two days, each commit with `writer`, `seq` and `cluster` got `outcome_forgotten` and didn't apply. No release has the bug.

## Cause

The client left out `first` whenever any attempt might apply, even another client's. So the node didn't correct the deadline that this client had chosen.

## Fix

Only the client's own attempts fix its deadline, which says nothing about another client's.

## Test

The protocol case "a commit that first went to the cluster before a recovery names that one, and is in doubt from the start" now demands `first`.

## Cost

None.
