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

The random tests' graphs are too small for a rival to win. So we also ran them once with allowances of four steps that favoured the rivals.

## What is left

Counting a hub's edges lists them. A vertex with no label, an `OR` of ids, and an id that comes only in a later clause each scan. Under a permission only the written plan runs, because the barrier fixes its order.
