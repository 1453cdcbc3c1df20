# What the changes of 0.10.0 cost

We wanted to know whether the archive and authors take under 3% of the nodes' CPU, and whether the control room runs with no violation. **This attempt answers neither question.**
A mistake in our `jq` summary lost every run's report, and the machine was gone before we saw that. Only the archive's own process was measured.

## Method

Three voters and a replica shared 24 cores of a 32-core AMD EPYC virtual machine. The generator and the archive had the other 8.
The workload was the control room in Cypher, with seed 63, 20M edges, 40,000 consoles and 30,000 commits a second.
Release 0.9.3 (`792c21d7`) and the new build (`c441f163`) took three turns each. Each used its own `bench/run` and a graph that it had loaded beforehand. A turn had two runs:

```sh
export SECURE=1 NODE_CORES=0-23 BENCH_CORES=24-31 WORKLOAD=control_room/ WARMUP=15
MEASURE=40 bench/run
MEASURE=60 bench/run --change-panels 4000 --replace 400
```

In the new build's runs without churn, `abreast archive` stored its first backup before the consoles connected, and then followed the cluster.
Its CPU time, and the time that the host stole from all cores, came from `/proc` over the measured time.

## What was kept

A cell lists the three runs in order. A whole run includes restoring, connecting, the last checks and any archive's backup and check.

| Churn | Build | Whole run, s | Stolen by the host, s |
| --- | --- | --- | --- |
| no | 0.9.3 | 121, 129, 131 | 17, 126, 8 |
| | new, with the archive | 126, 130, 174 | 0, 2, 359 |
| yes | 0.9.3 | 245, 187, 169 | 262, 132, 37 |
| | new | 169, 269, 251 | 58, 843, 549 |

All twelve runs wrote a report, and no node logged a line with `ERROR`.

| The archive's own process | Three runs |
| --- | --- |
| cores | 0.10, 0.12, 0.09 |
| peak memory, MiB | 867, 869, 869 |
| revisions stored after its backup, of 1,650,000 commits offered | 1,641,244, 1,641,464, 1,619,287 |
| folder with the backup, MiB | 967, 967, 960 |

The archive reported no gap, and `abreast archive --check` passed each time. The workload means 0.5% of its commits to be refused, which fits the first two counts.
The third is about 22,000 lower, in the run that lost 359 s to the host. We can't tell whether the cluster made fewer revisions, or the archive was behind when the nodes were killed.

## What can't be concluded

We have no latencies, rates, cores of the nodes, exit codes, or counts of violations and lost consoles. So these runs don't show that the new build is correct, or what it costs the nodes.

Its runs with churn were longer in two turns of three, but the host then took 44% and 29% of the machine. The quietest such run of each build took 169 s. That neither shows a regression nor rules one out.

## A second attempt

We ran the churn again with 30 s measured, on `792c21d7` and `ee6f08f2` in turn. That build had none of the later work on churn. No run had a violation, and the host stole 4 to 12 s of each.

| | 0.9.3 | `ee6f08f2` |
| --- | --- | --- |
| `fresh` p99, ms | 13,443, 10,871, 8,716 | 11,715, 9,822, 7,823 |
| commits/s | 23,845, 25,112, 25,868 | 25,174, 25,938, 26,354 |
| a changed panel's p99, ms | 273, 211, 237 | 540, 468, 463 |
| a new console's p99, ms | 289, 266, 271 | 381, 350, 338 |

Both collapsed on 21.2 to 21.5 cores, so we claim no gain. We never found why changed panels were slower. The work on [changing a panel](changing-a-panel.md) has since made them faster than on 0.9.3.

## What went wrong

The summary asked each field of `churn` for its `p99`, and one field is an array. A small trial beforehand used the same summary, but we checked only that it had a report and an intact archive, and never read its output.
Next time, print the table that `bench/run` makes itself, pass its exit code on, and read a trial's output first.
