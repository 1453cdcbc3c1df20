# A sieve that was not asked told a hidden value

The index of watches finds a hub's sieves by the values of a new neighbour, whatever its label. Only the sieve tested the label. A sieve that seldom holds a write back is not asked,
so a hidden vertex of another label then woke just the views whose conditions it passed. A console could tell its price from the work of several guesses.

The label is now tested even where the sieve is not asked, or its budget is spent. Always asking would have cost busy hubs the whole test. `HiddenValuesTest` has the case.
