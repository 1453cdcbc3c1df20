# Two forms of permission told another tenant's price

## Who found it

The tester of an earlier fix to permissions, a model.

## How it showed

A console halved its way to the exact price of another tenant's load, by whether a write got `too_expensive`. In one form the permission was on a named vertex beyond the load,
`(l)<-[:OWNS]-(c:Carrier {name: $auth.carrier})`. In the other it was a subquery in an `AND` under an `OR`.

## Cause

The named vertex was taken for a second half of the query, which no condition waits for. Under an `OR`, only plain tests of claims went first.

## Fix

`Lookahead` gives both planners probes, which ask whether the part of a pattern that is still unbound has any match under its ties to the claims. `Alternatives` copies the permission out of an `OR`
into a condition that is tested first. A costly condition on a row that an earlier clause trusts waits for a probe too. [The design](../permission-first.md) has the wrong guesses, and the forms that still leak.

## Test

The view module's `TenantsTest` has 13 more forms and a filter on a flag. Every seed now comes to every form.

## Cost

A probe repeats a few hops, and the permission in an `OR` is tested twice on the rows that it accepts, though a view [runs its subqueries once](or-permission-doubles-view.md). A subquery there now runs for rows that a filter before it used to reject, so such a write over many rows
takes more steps. Commits change only at feature level 4. A row that the permission in an `OR` rejects with null no longer raises its filter's error, and if two operands of an `AND` there fail, the other error may be reported.
Speed was not measured.
