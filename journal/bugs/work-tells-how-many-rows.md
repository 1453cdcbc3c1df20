# The limit on work tells how many rows other tenants have

## Who found it
A model. The journal does not say which.

## How it showed
A console learns that another tenant's loads have grown, and roughly to how many, from the number of rounds at which its own write becomes `too_expensive`.

## Cause
A permission that no index serves is tested on every row of its label, and that work counts towards the limit.

## Fix
**None; it is still a known issue.** Nothing but that test can tell that a row is hidden, and without the charge the work would have no bound.

## Test
`testing/known-issues/tenants/work-tells-how-many-rows.js` shows it.

## Cost
None.
