# A quickly fatal query still reaches a second node

## Who found it
It is what remains of two finds by testers, both models: [a query that kills nodes](client-carries-fatal-query.md), and [one that silences them](client-carries-freezing-query.md).

## How it showed
A node dies the moment that it is sent a query, and so does the next. If one died and the other fell silent, the query reaches a third.

## Cause
A client holds a request back only if the lost node had worked on it for half a second, or once two nodes were lost in the same way.

## Fix
Deaths and silences now share one count, so the query never reaches a third node at once.
**The second node is still a known issue.** One quick loss can't be told from an ordinary crash, whose failover must not wait.

## Test
The protocol case "a group that was merely in flight moves at once, but waits after a crash and a silence". It replaces one that demanded the third attempt at once.
`testing/known-issues/staying-up/fatal-query-takes-two-nodes.js` shows the rest.

## Cost
A request that meets a crash and then a silent node, with no answer between them, waits 10 s.
