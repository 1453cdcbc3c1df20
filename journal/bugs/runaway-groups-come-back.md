# Runaway groups that shared a part each ran to the limit

## Who found it
The tester of the clients, a model, in the fix for [a cheap view that ended untried](cheap-view-ends-with-a-shared-part.md). No release had it.

## How it showed
150 consoles shared an aggregation, which an import made too expensive. After 91 s only 13 had an error, and the node went on at one in 7 s. With 0.9.1, all had it after 52 s.

## Cause
The untried views ended with `overloaded`, their clients subscribed again, and nothing remembered the failures. So the limit of three bounded nothing.

## Fix
`RunawayParts` remembers such a part for ten minutes. If it ends views untried again, they get `too_expensive`, as in 0.9.1.

## Test
`SharingTest.viewsThatComeBackAndRunAwayAgainAreSentAwayOnlyOnceInAWhile` failed before.

## Cost
A crowd that has really run away has two rounds of tries, where 0.9.1 gave it one.
