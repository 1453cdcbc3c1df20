# A permission that read no claim told a price

## Who found it

The model that was fixing the permissions of tenants.

## How it showed

With `(l)<-[:OWNS]-(c:Carrier {active: true})<-[:WORKS_FOR]-(u)` as the permission, a console halved its way to another tenant's price, by whether a write got `too_expensive`.

## Cause

A probe checked the edges beyond a row and their conditions on the claims, and no others.

## Fix

A condition with no parameter and no loop is *fixed*: no caller can search for a value with it. The checker now notes which parameters were literals, so planners can tell. A probe tests the fixed conditions of its part, after all its edges.
A branch from the user with only fixed conditions, such as a role, gets a probe too. Where both vertices are bound already, the row's filters rank after the other's fixed conditions.

The first try put fixed conditions into every probe. The test on two graphs showed that this probed the loads, with their conditions, before the role that guards them. So they are added only if a parameter or a loop filters some vertex outside the part.

## Test

Seven more forms in the view module's `TenantsTest`.

## Cost

Commits change only at feature level 5. A probe takes a step or two more for each fixed condition, so a query that was close to its limit may now pass it. Of 2,400 generated queries, each run as a read, a view and a commit beside 0.5.0,
none was newly refused, and a read's work grew by at most 31%. Speed was not measured. [Other forms remain](../permission-first.md#what-remains-and-why).
