# A list's WHERE tested its filters before its permission

## Who found it

The tester of the core, a model.

## How it showed

With `[l IN loads WHERE l.price >= $least AND ... AND l.carrier = $auth.carrier]`, a console worked out another tenant's price in 20 reads.

## Cause

Only the conditions of a clause were put in order. Those of a loop were tested as they were written.

## Fix

The checker orders the `AND`s in the `WHERE` of a comprehension or a quantifier as it does those under an `OR`. In a comprehension, a permission that gives null ends the test too. A quantifier has to go on, since null and false differ there.
A clause's `NOT (filter OR notMine)` had the same fault, and is now split into two conditions.

## Test

Three more forms in the view module's `TenantsTest`.

## Cost

Commits change only at feature level 5. A subquery that reads a claim now runs for elements that a filter before it used to reject. Of two failing operands, the other's error may be reported. Speed was not measured.
