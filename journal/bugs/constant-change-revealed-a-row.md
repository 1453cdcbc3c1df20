# A constant change revealed a row, and a filter counted hidden ones

## Who found it
The author of [the test in the earlier graph](write-revealed-hidden-rows.md), a model, before the release of 0.10.0.

## How it showed
A `put` gave a hidden load the caller as its owner. The write's next statement saw the load, and its error told of a value before `writable` refused the commit.
Under `this.team IN [pattern]`, a write that joined a team found that team's hidden rows through the index of its own filter. Its work told how many passed.

## Cause
Only a policy that reads other elements was also tested in the earlier graph, since a statement can't change what it doesn't see. A plain change can.
And the index with the policy's key as its prefix was trusted to hold only visible rows.

## Fix
The leader gives each statement that follows a plain change the earlier test for every element. That test now covers all the labels that the vertex had, since a `put` can remove the one that hid it. Other statements keep their plans.

A walk by a policy's keys first compares those that have a pattern with their earlier values. If the commit has changed them, it goes through all that the policy finds, and no filter comes to a hidden row. In a large tenant that can be `too_expensive`.

## What stays
The work still tells how many rows a change would reveal: `testing/known-issues/tenants/work-counts-what-a-write-reveals.js`. A plan finds rows by following the policy's pattern in the changed graph, which it must do to find the commit's own new rows.
A fix needs a second plan that follows the earlier graph and adds those rows. Testing `writable` before each read would be simpler, but refuses a new vertex that a later clause links to its owner.

## Test
`WritePoliciesTest.aConstantChangeRevealsNothing` and `theWorkAfterAGrantIsTheSameWhateverAFilterFindsAmongHiddenRows`.
