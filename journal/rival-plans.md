# Starting a write from its cheap end

## The problem

A commit's patterns were planned from their text, since every voter once had to take the same steps. We wrote 29 ordinary statements for a job board of 20M edges, each of which
changes a vertex or two. Twelve took 35 to 54 µs a commit, which was the client's limit. The rest took milliseconds or were refused. One such write sinks an application.

## Options

| Option | Outcome |
| --- | --- |
| The planner of reads | Not built. It lives in a module above, and its averages can't tell a hub from its neighbour |
| Comparing the first listing of each start | Not built. A country has few cities, and the hub comes one hop later |
| **Running each plan within a few steps, and then within more** | Chosen. It needs no estimate, and goes by the row at hand |

The last winner runs first, with four times the allowance of the others. That allowance rises to what the pattern usually takes, so a steady load seldom pays for a second plan, or reads a hub and conflicts on it.
The matches are sorted as the written plan binds them. So which plan won changes the steps, and never the writes. A rival asks for an index only past 4,096 steps, since `status = 'open'` would otherwise index every label.

## Measured

These are single runs on one voter of a busy machine, in µs for each pipelined commit.

| Pattern | Before | After |
| --- | ---: | ---: |
| a city's resident, by name | 152,000 | 35 |
| `MERGE` of a company's job, by its reference | 68,000 | 46 |
| `NOT EXISTS` over two hops, written from the busy end | 1,600 | 29 |
| a bounded chain, written from the root | refused | 35 |
| three forms with a common value before a rare one | refused | 29 to 32 |

`RandomHubsTest` holds commits to the naive evaluator on a graph that is large enough for rivals to win.

## What the first version got wrong

- Lost attempts took steps, so a statement or a guard that had fitted could be refused. A commit that runs out after trying a rival now runs once more without rivals, and pays for both runs.
- A rival that won once stayed first for as long as it took under 256 steps, even where the written plan took 20. Its allowance now sinks until it loses.
- Rows were sorted only if some plan won, so their order could depend on earlier commits.
- An attempt was forgiven what it had overrun its allowance by.

## Counts, and ids that come later

Where a pattern's last edge is only counted, one row with a weight stands for a list of over 48 edges, which is counted leaf by leaf. Such a count can't name the far ends that it rests on, so it conflicts with any deletion of their label, or of any vertex if it names none.

A match that would scan takes in the next matches and filters. The scan stays the first plan, because a small label beats a hub. The rules that rewrite reads do more, but they go by a query's arguments and know no writes, so only the joining of two patterns is shared.

| Pattern, measured as above | Before | After |
| --- | ---: | ---: |
| `COUNT` of a city's residents | 146,000 | 82 |
| the same with a label, compared with a number | 169,000 | 79 |
| `OPTIONAL MATCH` and `count()` of a company's staff | 8,400 | 42 |
| an id in a later `MATCH` or `WITH`, an `OR` of ids, or a label in `WHERE` | refused | 42 to 78 |

## What is left

A count with a condition lists its edges. A vertex with no label, or one named by `elementId`, is not looked up. A rival that needs over 2,048 steps for a row can't take the lead. Under a permission only the written plan runs, because the barrier fixes its order.

## The exact rules in 0.11.0

A pattern is planned from its text alone, and follows edges in the order written. It starts from the first of these that it has: a label and an `id`, a label's property with `=` or `IN`,
an `id` in any label, a range of its first labelled vertex, or a scan of that label.
If a match proves costly, the leader also tries it from the pattern's other known vertices and look-ups, and keeps to the cheapest. Such a plan wins if it takes up to about a fifth of the commit's steps. It doesn't do so under a policy.
A `MATCH` that would scan is also tried from a look-up in the `MATCH` or `WHERE` right after it.
A count doesn't list a busy vertex's edges if they have one direction and it tests nothing but their type, or a label that all their far ends have always had first.

A second label is looked up by `id` like a first. Without one, the pattern scans each first label that it has gone with.
