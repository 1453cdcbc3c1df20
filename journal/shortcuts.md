# What each shortcut of the views relies on

Ten wrong pushes came from analyses that decide that a write or a tick can't matter. We then read these analyses again, and asked of each what it has to be sure of.
The last column names what was wrong. The files are in [bugs/](bugs/).

| Analysis | It holds if | Found |
| --- | --- | --- |
| `Constraints`: a condition bounds a property | the other side doesn't depend on the element, and a failure rules nothing out. A lookup's own conditions come before any alias of its element | nothing |
| `Slopes`: a sort key follows a property or a distance | all other slots that it reads follow from the input row | aliases |
| `Screen` and `Shortlist`: a row beyond a ranking is dropped early | every error on the way can be foreseen, and each input row gets its own entries | a row that skipped the list |
| `CostTerms`: a cost is negative only if a term is | sums, products, quotients and remainders of numbers from zero up stay so or are not finite, and each term's slots are filled | unfilled slots, and minus infinity as a bound |
| `Clock` and `Ticks`: a value of the clock never comes back | it is monotone or constant until the end of its span | months from a moving start, truncations with fields, and an overflow behind a null |
| `Advance`: the data first, and then the clock | the view's clock never goes back | an advance that lacked a part |
| `Sifter`, `Grid`, `Hubs`, `Census`, `Corridor` and `Distances` | a change outside a region, a copy or a ball is noted or can't alter the rows | nothing |
| `Fences`, `Gate`, `Derivations`, `CheaperSteps`, `Split` and `KeyedSplit` | what they move or leave out can't fail, or its error is kept | nothing |

Two of the mistakes had one form: a part of an expression was compiled a second time, apart from the whole, and nothing checked the slots that it read.
The spans of a timeline and the values of constraints are compiled like that too. They are operands of an expression that no lookup can derive, so they read the same slots as the whole.

## Why the random tests had missed them

- The generators never wrote those forms. `ShortcutQueries` and `ClockCalls` now do. On the old code, the default seeds show every one of these bugs.
- A view that is alone on a key is not filed by its region, so a wrong region did no harm in most tests.
- Literals become separate parameters, so `WHERE r.n - 1 > $least COST r.n - 1` doesn't count as a bound on the cost. Our first generator never reached that shortcut.
