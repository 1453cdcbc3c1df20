# Compiled statements

## The problem

A control room's guarded Cypher [left the leader no slack](cypher-at-the-full-rate.md). Its queries took 80 to 100 µs and 50 KB a commit there, with their second runs. We aimed at 20 µs and 8 KB.

We timed `Decider.decide` alone, on one thread, for each of 300,000 commits on a graph of 6M edges. One run took 34 µs and 29 KB, so most of the leader's figure is second runs, cold caches and shared cores.
By our estimate, a commit looks up 4 vertices by id, lists 28 edges, reads 45 properties and makes 6 changes. The cache misses and the encoding of that come to a floor of 5 to 8 µs.
A fifth of the commits take the oldest of 50 to 130 neighbours, and those were over half of the time.

## What each change gained

The host was busy, so the last column divides by the time that the same thread took to apply the same commits, about 12 µs. It is steadier than the time itself, but two steps that differ by 0.1 may be noise.

| Build | KB | Keys read | Deciding over applying |
| --- | ---: | ---: | ---: |
| 0.8.0 | 29.4 | 93 | 3.0 |
| 1. compiled to terms, stages and steps (`2e3b52ee`) | 26.7 | 93 | 2.65 |
| 2. buffers for each thread, no repeated keys, no second look-up of a write's target (`f65f0c48`) | 21.7 | 69 | 2.35 |
| 3. a few edges first, where any match will do (`acd55ce8`) | 20.5 | 62 | 2.3 |
| 4. only the best rows before `ORDER BY ... LIMIT` (`b011bc63`) | 18.7 | 62 | 2.2 |
| 5. `DETACH DELETE` counts edges, and a key takes one round of mixing (`fe87e26f`) | 18.0 | 60 | 2.0 |

Side by side in a quieter minute, 0.8.0 took 33.6 and 34.0 µs, and the result 22.2 and 22.8. **Both targets are missed, that of memory by far.**

1. Rows had slots and plans were cached already. What went is the switch over the tree, the look-ups of plans by identity, streams, and tree maps for properties and ids.
   Old logs replay on the same compiled form, which charges the very same steps. So there is still one evaluator.
2. Each guard and each walk of an index starts its keys afresh, since the settling thread checks those apart.
3. A `some` guard or an `EXISTS` tries four edges in the store's order before it lists and sorts all. If one will do, the commit rests on those edges and not on the list, so other writers of a busy vertex no longer conflict with it.
   A `none` guard doesn't, since whether a row is in doubt would depend on the order.
4. A row is copied only if it beats the last of those wanted so far.
5. A plain delete removes whatever edges there are, so the statement needs neither them nor their keys.

Steps 3 to 5 change the charges, and so are for the newest edition alone.

## Literals in the text

With its values written into the text, a commit took 190 µs and 257 KB to parse and plan, on the node that takes it and again on the leader. The checker lifts literals already, but only after the parser has run.

A `Template` now puts parameters in their place by tokens alone. That could change a meaning, so a template is used only after it has given the same tree and columns as a real text, and never with claims or policies.
A parameter's name holds its type, which keeps the errors of type. The same commits then took 45 µs and 35 KB, and logged the same bytes. Half of that was making tokens. A quarter was one guard that starts with a literal, which is now lifted too.
A text with a changing literal in a call, as in `date('2027-01-05')`, is still parsed each time.

## How we know that it means the same

- 162,624 random log entries at levels 2 to 7, with random queries as guards and statements, gave the same outcomes, digests and counts of steps after step 2 as the interpreter did. That found [a bug](bugs/merge-with-subquery.md).
- After step 5, levels 2 to 6 were still the same. At level 7, 16 of 120 logs parted, where a commit met its budget, was set aside as long, or made up another id.
- `ReadSetTest` applies random changes, and checks that one which shares no key with a decision leaves it as it is. It fails without the keys of step 3.

## What is left

The profile is flat. Reading the store is about 40%, a quarter of which is cache misses. Encoding and noting changes is 13%, and decoding parameters 7%.
Of the garbage, the five objects of each listed edge are about a quarter, and the JSON parser of the parameters a sixth. The rest is in pieces of 1 to 3%.
Reaching 8 KB would take rows of unboxed handles, and parameters in a binary form. The first would part from the values that reads share, and the second is a format that retries hash.

We guessed that compiling would gain most, and it gained an eighth.
