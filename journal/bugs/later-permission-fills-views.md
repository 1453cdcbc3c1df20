# A permission in a later clause makes each group keep a whole label

## Who found it

A tester of the fixes to Cypher, a model.

## How it showed

Of 30 rankings over 200,000 loads, 18 got `overloaded`. Release 0.5.0 served all, but could leak values through this form, which is worse.

## Cause

Lookups are forgotten before any clause with a permission, even one with no tie to their rows, so the ranking no longer reaches its index.

## Fix

**None; it is still a known issue.** To try: test such a clause before the lookup.

## Test

`testing/known-issues/tenants/later-permission-fills-views.js` shows it.

## Cost

None.
