# A list of pages stayed empty, or ended early

## Who found it
A tester, a model, by reading the code before its release.

## How it showed
After a commit had deleted all the rows that `watchPages` or `usePages` showed, the list stayed empty with `hasMore` set, until some later push came.

A list that was sorted by a duration or a point lacked most of its rows, with no error. It was live, and could say that it had no more.

## Cause
The list did open its next page. But that layout has the same members as the one before, so the group had no news, and nothing read the rows again.

`ORDER BY` sorts durations and points, while `>` gives null for them. So each page with an end dropped the rows whose key differed from that end.

## Fix
A new layout is read at once, if the group has its members. A key that can't be compared is refused, also inside a list.

## Test
`clients/js/test/pages-on-a-node.js`.
