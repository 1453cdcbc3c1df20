# One console used up the writer names of a whole cluster

## Who found it

The tester of tokens and tenants, a model.

## How it showed

One subject stayed within its 10,000 names an hour on each of three nodes, with a graph limit of 32 MiB. For a day, every new client got `graph_full`.

## Cause

The node's quota knew neither the graph's limit, the number of nodes nor a name's length.

## Fix

From feature level 4 the log counts the bytes of each subject's names, as it does [its outcomes](console-fills-outcomes.md). A name counts once in each day in which it is used,
so keeping old names alive does not hide them. A subject gets no new name while it has over a quarter of the free room. That is less than the other shares, because names count toward the graph's limit too.
Long names are not hashed, since a retry across an upgrade would then not be known. The node's quota stays, because it bounds lower levels.

## Test

`SubjectSharesTest.itLeavesNamesForOthersAmongACrowdAndKeepsThoseThatItHas` and `aNameThatIsKeptInUseGoesOnCountingAndOneThatIsNotStops`.

## Cost

One subject can have names of a twentieth of the graph's limit, which by arithmetic is about 17,000 of the clients' names in two days at 32 MiB. Speed was not measured.
