# The limit on work tells how many rows other tenants have

## Who found it
A model. The journal does not say which.

## How it showed
A console learns that another tenant's loads have grown, and roughly to how many, from the number of rounds at which its own write becomes `too_expensive`.

## Cause
A permission that no index serves is tested on every row of its label, and that work counts towards the limit.

## Fix
Finding rows under a permission has [an account of its own](../veiled-limits.md), and a match that reads nothing of the incoming row runs once for all rows.

## Test
`HiddenRowsTest.aWriteIsServedHoweverManyHiddenRowsItPassesOver`.

## Cost
A console's write that runs away is stopped after 1 to 2 million steps, in place of 250,000.
