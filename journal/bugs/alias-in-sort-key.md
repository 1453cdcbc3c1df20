# A ranking with an alias in its sort key missed rows for good

## Who found it
The tester of the live engine, a model.

## How it showed
With eight views of `RETURN o.qty AS qty ORDER BY o.price * qty DESC LIMIT $n`, a new largest order reached no group, and pushes called the member unchanged.

## Cause
The planner took `o.price * qty` for a property times something that is the same for every order, because `qty` doesn't name `o`. It turned the ranking's
bound into a bound on the price, with whatever quantity the last order had left in the frame.

## Fix
`Screen` keeps such a bound only if every slot that the other operand reads is known to follow from the input row alone. It goes by slots, so no way of naming a value gets past it.

## Test
`AgreementTest.theyAgreeWhereAShortcutMayNotHold`, with the new `ShortcutQueries`. Its views stand for eight each, since regions are used only in a crowd of watches.

## Cost
Every write to such a key's properties now asks each view's sieve, where before an index picked the views. Not measured.
