# A long list that renamed its ends could have two keys

`define` looked only at calls of `sortsAfter` that named `$after` or `$until`. A `WITH $until AS last` hid a call from it, so a list with two keys was stored, and could lose a row.
If an end is named in no call, all calls that could have it must now share one argument. One that compares with a constant or another parameter could not. We chose that over following variables, since it needs no knowledge of the clauses.

A list that 0.10.0 stored is still not judged. Refusing it when it is used would also break the sound lists that this check can't prove, such as those with a `UNION`.
