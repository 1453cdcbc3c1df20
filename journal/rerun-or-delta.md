# When a view starts over

Following a change costs more than evaluating one row from nothing: it reads both revisions, and retracts as well
as adds. Past some share of the input, running the query again is cheaper. A view that has fallen far behind must
notice, or catching up costs more the later it is.

Both ways are in the engine, since a first evaluation is a re-run. `core/view/benchmark Rerun` changes a property of a
share of 20,000 input rows in one commit, and times each way with the diff of the result. These are medians of nine,
in ms, on a shared 32-core AMD EPYC at a load of about 40.

| Query | Way | 3% | 10% | 20% | 40% | 100% |
| --- | --- | ---: | ---: | ---: | ---: | ---: |
| sum and average | delta | 1.0 | 2.6 | 4.1 | 8.3 | 20.3 |
| | re-run | 5.1 | 5.0 | 5.2 | 5.4 | 5.4 |
| | as chosen | 0.9 | 2.3 | 3.8 | 5.6 | 7.1 |
| top 10 | delta | 0.8 | 2.6 | 4.2 | 8.7 | 23.7 |
| | re-run | 5.8 | 5.9 | 5.3 | 5.0 | 5.3 |
| | as chosen | 0.8 | 2.3 | 4.1 | 6.1 | 7.4 |
| two hops (a noisy run) | delta | 15 | 19 | 26 | 80 | 100 |
| | re-run | 93 | 49 | 42 | 73 | 37 |
| | as chosen | 13 | 21 | 32 | 81 | 109 |
| OPTIONAL MATCH | delta | 5.7 | 13.4 | 21.8 | 50.2 | 104 |
| | re-run | 61 | 55 | 61 | 65 | 61 |
| | as chosen | 6.7 | 15.2 | 23.2 | 50.2 | 104 |
| whole vertices | delta | 8.6 | 31 | 76 | 154 | 334 |
| | re-run | 84 | 86 | 111 | 86 | 85 |
| | as chosen | 8.7 | 33 | 75 | 152 | 322 |

The lines cross between a quarter and a half of the input.

## The rule

A view starts over if it has more than 64 touches, and four times their number is more than the work of its last
full evaluation. That meets the crossing for one-step queries. For longer ones it is late, by up to a factor of four
when every row changes, and it was never early. Late is the cheaper mistake: a re-run also ends and begins every
watch in the node's shared index, and turns the next diff into a walk of the whole result.

We considered learning each view's cost for one touch. One touch of a hub can cost as much as the whole view, and a
view that has once chosen to re-run would never learn better. We didn't build it.

A view also starts over when a ranking runs out of spare rows (with up to four times as many), when an index
that it lacked appears, when it watches a whole label of which it now reads little, when it has lost seven eighths
of a large state, and when its revision has left history.

## The exact rules in 0.11.0

| Evaluation | Steps that it may take |
| --- | --- |
| the first | 16 million, and two for each vertex and edge of the graph |
| a later one | those, its growth since, and the tests of its conditions on the labels and types that it searches, up to 200 million in all |
| one that only saves testing changes, or follows a pause for `every_ms` or pacing | 200 million, and those tests |

When costly conditions meet a bulk write, the view tests those changes itself, and up to about 4,000 steps of each test don't count.
A running view that passes a limit is first evaluated once more from nothing, and ends only if that fails too. A ranking's passes with too few candidates count only towards the 200 million.
If it fails after more than doubling its candidates at once, it is tried again with smaller steps.

Only 50 of any one client's late groups count against other clients, which is too few to close a node.
