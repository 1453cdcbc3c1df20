# A loop over a claim's list tests its filter first

## Who found it

A tester of the fixes to Cypher, a model.

## How it showed

With `any(c IN $auth.carriers WHERE filter AND c = l.carrier)`, a console worked out another tenant's price in 10 calls.

## Cause

The loop's element is not known to come from a claim.

## Fix

**None; it is still a known issue.** To try: trust the element if its list is trusted, at a new edition.

## Test

`testing/known-issues/tenants/loop-over-claims-tells-a-price.js` shows it.

## Cost

None.
