# Finding cliffs with generated workloads

Version 0.2.0 was fast on the workload that it was tuned to, and seconds late on others of the same size. Hand-written workloads are
too few to find such cliffs, so they are now drawn from a seed. The generator was written from the user's documents alone, without
reading the planner, the operators or the router, so that its ranges say what applications do and not what the engine likes.

## Keeping a seed reasonable

A random query over a random schema is usually absurd: it changes thousands of groups a commit, or none, and nobody could keep it by
hand. Such a seed says nothing about the engine.

| Option | Fault |
| --- | --- |
| Draw queries from a grammar, and discard seeds that measure as unreasonable | the engine then picks its own test, and a seed's meaning changes with the engine |
| One family of applications, with a catalogue of members that each estimate their own exposure to writes | finds only the kinds of cliff that the catalogue has a member for |

The second was built. From the estimates the generator thins the writes with ones that nobody reads, or adds a counter that a team
sees, aiming at 1.8 groups a commit. Seeds 1 to 40 at 200,000 edges and 400 consoles measured 1.24 to 2.06, so no calibration by
running was needed. Rankings over the whole graph were left out: a change to one reaches every console, which is a hot commit.

## Charging a member

The engine's own table of costs by view was the obvious source, but routing and shared state belong to no view, and that is where a
cost hides once advances are counted. So each member is replayed alone, on a new copy of the graph, and is charged all the engine's
time and memory. The price is a run for each member. Costs that appear only between members show in the run of the whole group.

## What it found first

On the engine of 0.2.0, those 40 seeds made 0.7 to 91 advances for each changed result. The hand-written `payments` found a cliff on
its first run: at 1M edges, its list of a shop's disputes held over 6 MB for each console, with no row in it.

## Paths, points, times and labels

These came later, and only to seeds from 200 on, so that the seeds already measured keep their files. Seeds 1, 7, 104 and 199 were
compared byte for byte. The first run of seeds 200 to 215, at 100,000 edges, found two faults.

- `datetime({timezone: 'UTC'})` was refused. The library of zones leaves that name out, and no other test had used it.
- A shortest path whose steps test an edge's property made 80 to 860 advances for each change, since any write to that property
  woke it. Its sieve now runs the test.

It also showed costs that are still there: "due today in a zone" makes 17 to 52 advances for each change, a cheapest route 9 to 21,
a shortest path along follows about 40, and what open items reach 3 to 190. None took over 33 µs a commit.
