# Following migrations that change no value

## The problem

Widening `varchar(20)` to `text`, or changing what a foreign key does on a delete, stopped the follower until `--recopy`. That also deletes the user's own edges.

## The choice

A list of harmless changes would cover only those that PostgreSQL makes without a rewrite. The most common one, `integer` to `bigint`, rewrites the table, and the catalog then can't tell it from `USING id + 1`.

So there are two questions. The catalog answers whether the new type gives the same properties and ids. If the table was also rewritten, or its key was made anew for the new type, the audit that already served rewritten partitions compares the table with the stream and the graph. The backlog then applies at one revision, since only its last state was compared.

A foreign key was known by its constraint's id alone. The bookmark now also has the columns and the table that it refers to, and the constraint may be replaced while those stay. A key that didn't hold meanwhile is found by the check on deleted rows.

## Left out

A `date` and a `timestamp` that are equal have texts that follow from each other, so such keys now give edges. With a `timestamptz`, equality depends on the session's zone.
A key that ignores case still needs references that spell it alike. PostgreSQL can say which row a reference means now, but not which it meant at an earlier place in the stream.
