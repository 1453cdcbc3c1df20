# A row was trusted too early, and told its values

## Who found it

The tester of the fix for [too-expensive-tells-other-tenants-values](too-expensive-tells-other-tenants-values.md), a model.

## How it showed

A console still found another tenant's price by halving, in reads and writes, in three forms: the load was first named beside the user and tied to it in a second `MATCH`;
a filter's operand was `coalesce($tags, u.tags)`; or the permission was last in an `AND` under an `OR`.

## Cause

`Trust` trusted every new variable of a clause that read a claim, and every value with any trusted part. Only the top level of a condition was put in order.

## Fix

A match passes trust only along its hops and conditions. A value that the caller has a hand in is trusted only by a clause that reads nothing firmer. Not trusting it at all
would have left `[c IN $auth.carriers WHERE c = $which]` with no protection. Under an `OR`, plain tests of claims go to the front of their `AND`.

## Test

The three forms are in `TenantQueries`, for the view module's `TenantsTest`.

## Cost

Speed was not measured. The order of tests changes at level 3 only. If two parts of an `AND` under an `OR` both fail, the other one's error may be reported.
[What still shows](../permission-first.md#what-remains-and-why) is listed with the design.
