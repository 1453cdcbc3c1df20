# Values with one hash escaped the limit on work

## Who found it
The tester of the operators and indexes, a model.

## How it showed
A read that counts 262,144 different strings with one Java hash had not ended after 400 s.

## Cause
A view's tables hashed long strings and maps with `hashCode()`, and mixed words with no secret. They also left out a value's type, so null, 0 and false collided in every column. Walking a bucket counts as no work.

## Fix
`ValueHash` hashes by content and type, with the node's secret key. The tables use it, and so do the keys of views and the sets behind `collect(DISTINCT)`, `IN`, ties and gates.
Charging for each link of a bucket was rejected: whether a query is refused would depend on the secret, and one writer could make everybody's groupings too expensive.

## Test
`CollidingValuesTest`. Its first three queries ran into their two minutes before. The fourth, of null, 0 and false, has too few collisions to do so.

## Cost and what is left
A long string is read each time that it is hashed, where Java kept its hash. Its length already counted as work. The sets that a commit's statements use were not examined.
