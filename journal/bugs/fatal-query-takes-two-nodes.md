# A quickly fatal query still reaches a second node

## Who found it
It is what remains of two finds by testers, both models: [a query that kills nodes](client-carries-fatal-query.md), and [one that silences them](client-carries-freezing-query.md).

## How it showed
A node dies the moment that it is sent a query, and so does the next. If one died and the other fell silent, the query reaches a third.

## Cause
A client holds a request back only if the lost node had worked on it for half a second, or once two nodes were lost in the same way.

## Fix
**None; it is still a known issue.** One quick loss can't be told from an ordinary crash, whose failover must not wait.

## Test
`testing/known-issues/staying-up/fatal-query-takes-two-nodes.js` shows it.

## Cost
None.
