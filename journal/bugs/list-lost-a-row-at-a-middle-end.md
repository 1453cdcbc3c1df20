# A long list lost a row at a middle end

## Who found it
The author of [the check of the first and last ends](list-trusted-a-wrong-comparison.md), a model, before the release of 0.10.0.

## How it showed
A query left the id out of its comparison with `$after`. A row that came later, and tied with the end of a middle page, was in no page. The list gave no error.

## Cause
A list with `sortsAfter` checked an end only while that was its last. But a wrong key can put a row anywhere, at any time.

## Fix
A list is compared with its uncut rows, as one with `>` is, unless its text shows that it compares just the values that it returns for `by`. Such a query can only cut in the wrong way, which shows at every end, so it keeps the cheap check.
If a node refuses the uncut rows, the list watches the rows from the start of each page to past its end. That finds a row which is lost next to any end, or which is in another page than its key says.

## Test
"a list notices a row that is lost later at a middle end" in `clients/js/test/pages.test.js`.

## Cost
A named list is kept twice, as on 0.9.3. One that is too costly uncut has two members for each page, so it reaches a group's limit at about 500 pages.
There, a query whose two comparisons have different keys could still lose a row that sorts far from the end which rejects it.
No parameters can ask for such a row, since the query fixes both comparisons and the order. So from 0.11.0 the client gives an error unless the text shows one key, and `define` refuses a named list with two.
A definition that 0.10.0 has stored stays as it is.
