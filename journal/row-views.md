# Row views

## The problem

With consoles that change panels and come and go, the control room wanted about five more cores than the rig had. Views were half of the engine's time and most of opening's.
Their profiles were flat: an advance ran through `Pipeline`, `LookupTask`, `Matches`, `Reduce`, `Sort` and a persistent tree, to change one row of fifty. Reads of the store were an eighth of that.
A prototype on 0.9.3 showed that generating code gains 1 to 4%, and that evaluating only the changed row again gains about 30% of the engine. It lacked slices, limits, policies and second labels, and covered nothing of the help desk.

## The design

`core/view`'s package `rowview` describes it. These were the choices.

| Question | Chosen | Instead of | Why |
| --- | --- | --- | --- |
| How values are held while a unit runs | Java objects, with all meaning from `cypher.value` | the prototype's NaN-boxed words | Every function and type works with no second definition. We did not time the two against each other |
| How rows are kept | plain bytes, compared by decoding | bytes that sort as the values do | The same reason: that would be a second definition of `Order` |
| What is watched | whatever an evaluation reads, as it reads it | a list made by the planner | A read that the plan did not foresee, such as `v[$name]`, is still watched. The plan only says which reads a relay covers |
| What a unit is | one driver, over all sources | one source and driver | An aggregate by the driver, such as each load's latest event, then stays inside the unit, however many hops come first |
| How groups are kept | the tail runs again over the rows whose keys hash alike | accumulators | The same steps serve subqueries, units and tails, and 1 meets 1.0 because their hashes do |
| Errors | any error hands the view over | ranking them as the operators do | Only the operators ever word or choose an error |
| The clock | stays on the operators | thresholds in units | None of the four workloads reads it, so no gain could be shown |
| Queries that share a part | stay on the operators | | One shared total beats many cheap ones |

A row view never refuses anything. It hands over past 512 drivers, 128 KiB of state, about 1,000 steps for a unit or 33,000 for an advance. It reads its drivers' list before any driver, so a hub costs it at most 512 edges.
It also keeps a credit: a change that shows earns eight advances' worth, and wakes in vain and held-back changes spend it. The operators index conditions and know a ranking's bound, so they are better for a view that is mostly concerned in vain.
A plan of which most views hand over is tried by only one new view in 16.

## What it gains

**The aim was 0.6 of the engine's time and 0.5 of first evaluations. These runs don't show the first, and come near the second.** They were not at full size, and had no churn. [Later ones](#at-full-size) were.

We replayed an eighth of each workload through the whole engine on one thread, as `scripts/cliffs` does, in batches of ten commits. Two processes of one build ran side by side, with row views on and off.
The host was crowded: the time to apply the same commits, which row views don't touch, varied fivefold between runs and up to twofold within a pair. So only the counts are sure.

| The control room's whole groups | Operators | Row views | Ratio, in five warm pairs |
| --- | ---: | ---: | --- |
| advances a commit | 5.03 | 3.57 | 0.71 |
| memory of views, MiB | 222 | 170 | 0.77 |
| engine's µs a commit | 143 to 274 | 109 to 180 | 0.66, 0.76, 0.78, 0.62, 0.96 |
| the same, over each side's time to apply | | | 1.33, 0.88, 0.91, 0.90, 0.83 |
| opening 5,000 groups, s | 7.6 to 13.2 | 4.0 to 7.3 | 0.56, 0.52, 0.62, 0.46, 0.73 |

Single members, in one pair each. The times include routing, which row views leave as it was.

| Member | µs a commit | Opening, s | MiB |
| --- | --- | --- | --- |
| help desk, `my_tickets` | 83, 54 | 3.2, 2.0 | 45, 33 |
| help desk, `my_counts` | 32, 37 | 3.6, 2.3 | 44, 31 |
| help desk, `ticket` | 45, 29 | 2.1, 1.0 | 36, 18 |
| arena, `inventory` | 20, 15 | 1.0, 0.7 | 15, 14 |
| arena, `suggestions` | 15, 11 | 1.9, 1.5 | 25, 21 |
| control room, `latest_events` | 40, 17 | 2.0, 1.0 | 64, 21 |
| control room, `top_destinations` | 23, 19 | 0.4, 0.4 | 14, 17 |

`top_destinations` is the only member that needs `TotalsFirst`, and gains little, since each change runs both units and the whole tail.

Row views take 10 of the control room's 13 members. By their memory, which changed, they took 9 of the help desk's 13 named members and at least 7 of the arena's 17, before plans with over 2,048 expected drivers were declined. A quarter of `customer_history` and of `guild_map` hand over, as hubs.
But the help desk's and the arena's time goes mostly to views that they don't take: saved filters over whole queues, and boxes on a map. The help desk's whole groups did not finish opening in these runs, either way.
We measured neither freight nor any workload under its policies.

In a profile of the control room's upkeep, row views' own advances were 37% of the engine, the sieves of units 12%, the rest of routing 15%, and the remaining operators 7%. No method had over 3% by itself.
An earlier estimate of the floor was 7 µs a commit, for the cache misses alone, so we are still over ten times above it.

## At full size

The bar was 0.8 of the engine's CPU on two workloads. These runs of the rig had churn and seed 72, on `6c1a05a0`, with row views off and on in turn.

| Workload | Engine's cores, off | On | p99 in ms, off | On |
| --- | --- | --- | --- | --- |
| control room | 7.34, 7.33, 7.27 | 6.05, 5.95, 6.04 | 1,560, 303, 629 | 73, 94, 88 |
| freight | 3.03, 2.99, 3.11 | 3.42, 3.12, 3.20 | 16.1, 15.1, 16.7 | 18.8, 18.0, 19.1 |
| help desk | 6.89 | 6.94 | 577 | 252 |

The control room's opening took 1.33 cores without them and 0.95 with them. After they were [widened to rankings of hubs](narrowed-row-views.md), we replayed a quarter of the consoles on one thread, off and on side by side, in one pair each.

| Workload | Upkeep, µs a commit | Churn, µs a commit | Opening, s | Views, MiB | Applying, which shows the noise |
| --- | --- | --- | --- | --- | --- |
| control room | 48.7, 36.9 | 14.1, 11.3 | 17.3, 15.2 | 462, 352 | 50.1, 49.9 |
| help desk | 46.0, 50.8 | 25.1, 21.8 | 66.3, 40.4 | 912, 682 | 12.4, 13.2 |
| arena | 23.5, 24.9 | 16.9, 16.9 | 29.3, 30.0 | 376, 354 | 11.3, 10.6 |
| freight, before the widening | 21.0, 27.4 | 12.2, 12.8 | 16.0, 17.6 | 216, 210 | 10.7, 14.2 |

An earlier pair each of the help desk and the arena did not run their commits at the same time. They gave 44.0 and 55.7, and 34.7 and 26.8, for upkeep, which shows how far such pairs stray.

**They come to the bar on the control room alone, and we don't think that they can on another.** They also give the help desk 0.6 of its opening and three quarters of its memory.

- **Freight's members are too simple to gain.** An advance of a one-hop list takes 8 to 9 µs either way, which is mostly cache misses. `totals` loses, because its one group is added up again whole: 61 steps against 7.
  Row views also run more relays, with 2.9 edges a commit against 2.55, and the views that stay on the operators were about 7% slower beside them. The tail is 3% of the upkeep, so we did not mend it.
- **The help desk's upkeep is half routing,** which row views make dearer.
- **Drivers that an index finds would not help the arena.** A viewport's advance takes 11 µs on the operators, and no row view's took under 8 in these replays. All advances of boxes on the map are a quarter of the upkeep.
- **A driver in an `OPTIONAL MATCH`** would reach only `urgent_in_yard`, whose advances are 3% of the control room's upkeep.

We keep them, since the control room falls behind without them, and the help desk's opening now rests on them.

## How it is checked

`AgreementTest`, `PoliciesTest` and `RandomScheduleTest` have queries that start from ids, under limits that force hand-overs. We planted three faults, and 20 seeds of the first failed for each:
no watch for an unforeseen read, a sieve that ignores the old rows, and a hash of groups that tells 1 from 1.0. Only one seed caught the last.

## What failed

- **Keeping watches across a start from nothing gave a wrong push.** A row view compared its new reads with the old, and left the common ones in the index. But the live engine drops all touches of a view that is going to start over,
  even those after the revision at which it starts, and finds them again only for new watches. The view's own random tests can't see that. `RandomScheduleTest` did, on one seed of 120. `View.begin` now states the rule.
- **The first sieve of units held almost nothing back.** It asked that a unit read the same before and after. A load that comes to a depot has read nothing before, and reads the dispatcher's carriers after, so `load_board` had 2.5 advances a commit, against the operators' 2.1.
  It now asks only that the view already watches such shared reads, which gave 0.7.
- **A small budget of work was no test of being small.** `urgent_in_yard` fans out inside an `OPTIONAL MATCH`, where no hop can be the driver. As one unit it cost 42 µs a commit, against 11. Now a head may be expected to give 16 rows, and a unit 32.
- **Too little work was counted.** A view of one vertex took three units, so the coordinator never lent it to a worker, and a simulation of slow workers saw no overload. A slice now counts eight more.
- **Saved filters tried and gave up.** Each of the help desk's thousands of texts made a plan, and each view read 512 edges of a queue. A plan that expects over 2,048 drivers is now declined.

## Not done

- A driver inside an `OPTIONAL MATCH`, and drivers that an index finds. The second would cover the arena's viewports, which are most of its upkeep.
- Nothing was deleted. `Shelf` and `Chain.Nest` also serve the views that are handed over, the shared parts and the queries that read the clock.
