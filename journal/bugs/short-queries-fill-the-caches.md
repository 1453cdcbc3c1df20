# A few hundred short statements ran a voter out of heap

## Who found it
A tester, a model.

## How it showed
Each statement was different, and nested chains such as `(1 < (1 < n.x < 2) < 2)` as deeply as is allowed. A voter with 256 MiB of heap exited with
`OutOfMemoryError` after 404 of them in release 0.8.0, and after 237 once statements were compiled.

## Cause
The caches of checked queries, programs and shapes weighed an entry by the length of its text. The middle of a chain, the first argument of `nullIf` and
the result of a `WHEN` with several tests are in the tree more than once. Nested, they give a text of one line a tree of about a megabyte.

## Fix
The checker already counted the repeated characters, to limit one query. They now count towards its weight too.

The same voter then held through 10 s each of seven wasteful forms. Its live heap after each was at most 48 MB with statements, and 143 MB with reads.

## Test
`CachedQueriesTest`.
