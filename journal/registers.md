# Rows in registers

In 0.7.0, changing one term of a sum cost 25 µs and allocated 5 KB, where a program written by hand was 4 to 10 times
cheaper. Every value was an object, and every operator unpacked and repacked its rows. We aimed at a third of the CPU and a
quarter of the heap. **Retail's heap came close. The CPU fell by only 2 to 29%.**

## What we changed

We replaced one operator at a time, so there was always one engine.

- **A frame is tagged registers.** Nulls, booleans, numbers, handles and strings of up to eight ASCII characters need no object.
  Snapshots read into them, and comparisons, arithmetic and logic stay in them.
- **A thread reuses one `Run`**, which lends queues and buffers.
- **Groups and scopes lie in flat tables.** A sum is five words, and becomes an `ExactSum` only when those can't hold it.
- **`min`, `max` and a group's first row are rankings** with some spares. If any runs out, the view starts over and keeps all
  values from then on. Growing the spares step by step would restart a queue's oldest entry about seven times.
- **Sorted rows are compared where they are packed**, and a tree is edited in place until it is handed out.
- **Groups are told apart by a vertex's handle.** Its id is read afterwards, and only if a later step wants it.

Expressions stayed a tree of closures, each of which returns the slot of its value. We didn't build a list of instructions,
since the profile gave expressions under 7% of an advance.

## Figures

Each workload has 1M edges and 2,000 consoles. It ran through the whole live engine on one thread, from routing to JSON, under ZGC:
30,000 commits to warm up and 30,000 timed, in batches of 30. Every build sent the same number of bytes.

The host was at a load of 30 to 130, and two runs of one build differed by up to half. So the builds of a table ran in one process,
and took turns every 600 commits. Each is still one run. "Before" has the operators of 0.7.0. "After" also has the new lookups,
plans and rewrites, which give much of the gain.

| Workload | µs a commit, before | After | KB allocated, before | After | Live heap in MB, before | After |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| retail | 164 | 117 | 61 | 37 | 201 | 53 |
| control_room, plain | 138 | 105 | 54 | 23 | 300 | 119 |
| helpdesk | 97 | 91 | 30 | 17 | 329 | 171 |
| freight | 38 | 34 | 16 | 11 | 71 | 51 |
| arena | 39 | 37 | 15 | 8 | 112 | 83 |
| payments | 42 | 40 | 18 | 12 | 44 | 32 |
| social | 12.3 | 12.0 | 5 | 3 | 172 | 93 |

These are the steps by themselves, as after over before. Memory is what the engine counts.

| Step | Retail: CPU | Allocation | Memory | control_room: CPU | Allocation | Memory |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| registers, expressions and one run | 0.99 | 0.96 | 1.00 | 1.09 | 1.05 | 1.00 |
| groups, scopes, extremes and trees | 0.88 | 0.74 | 0.93 | 0.97 | 0.83 | 0.81 |
| handles as keys, and fewer small objects | 0.94 | 1.00 | 0.83 | 0.98 | 0.87 | 0.96 |
| packing rows up to 300 bytes, maps and all strings | not run | not run | not run | not timed | 0.97 | 0.97 |

The first step gained nothing while the other operators still boxed what they took from the frame. The second also has
the coordinator's slices and the new bounded paths. The third ran side by side on separate cores, so its times say little.

## The price

A first evaluation keeps its data in the cache, and there narrow columns cost more than objects did. Over 40,000 rows, aggregates,
subqueries and sorts were up to twice as slow at first. Three changes took most of that back:

| Change | Query | Time over 0.7.0's, before | After |
| --- | --- | ---: | ---: |
| an open group's words are unpacked once | a sum and an average | 1.4 | 1.2 |
| a row alone in its bag stays out of the hash index | OPTIONAL MATCH | 1.7 | 1.3 |
| many rows are sorted by each key's ranks in turn | a first key with three values | 1.9 | 1.3 |

Most such queries are still 10 to 40% slower, a one-off `min` or `max` by 35 to 65%, and a one-off `UNION` by 60 to 100%.
A plain scan is 10% slower too. The workloads' first evaluations are within about 20% of the old ones, on either side.

## What didn't work

We tried again to **fetch a chunk's views together**, a level of references at a time (`3e41c3af`, taken out in `1564c9ed`).
It saved 3 to 5% under ZGC on small pages, and nothing under G1 on huge ones.

## What is left

On retail, views are now 58% of the engine's time, or about 6 µs an advance. The rest is routing, cuts and pushes, so free views would
give only 2.4 times. No method has over 4%, and those at the top are each the first touch of some object. We estimate that an advance passes
through 25 objects and arrays, which at 150 ns each would be most of its time. Going further takes fewer objects for each view, not faster operators.

A group with an extreme or a first row still has three objects. A query that returns whole vertices keeps each as a map.
[Shelves](shelves.md) took this further.

## Wrong guesses

- We expected allocation to halve with the first step. It took the lookups too.
- We took short profiles for slow code that the JIT had not reached. It had compiled 98% of the samples.
- Boxing showed at 5% of a profile, as [it had before](view-state.md#wrong-guesses), and went with `-XX:-EliminateAutoBox`.

## One failure that we couldn't repeat

One random test read the second argument of `round(x)`, in code that had just found it absent and had not changed since 0.7.0.
That fits JDK-8376400, in which the JIT merges two tests of one number. Twenty small trials on Java 25.0.3 didn't show it.
That code is now one switch, and other code may have the same form.
