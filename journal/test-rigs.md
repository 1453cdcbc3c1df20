# Which test rigs share code

A review counted five history checkers, five load generators, four raw clients, three launchers and three graph models. A job that is
written twice gets mended once, so we merged all that do the same job. [The simulation's page](simulation.md) has the checkers.

`testing/audit` shares nothing, on purpose. It was written from the manual alone, so a misreading in the product or the kit is not also in it.
It keeps a launcher, a client, a load and a model of its own.

## Launchers

| Who | Starts nodes with |
| --- | --- |
| `abreast cluster`, `abreast demo`, the fault suite | `NodeProcess`. The fault suite adds a disk, a clock and a hosts file to it |
| acceptance tests | the built command, through `Shell`, since that command is what they test |
| the soak, the rolling upgrade, the follower's benchmark | the built command, through `scripts/local-cluster.mjs` |
| `bench/peers` | `abreast cluster`, pinned to cores as it pins the other systems |

The fault suite can't use `abreast cluster` whole: each of its nodes needs an environment and an advertised address of its own, so that
its peers are reached through proxies.

## Raw clients

| Client | Why it is not the library |
| --- | --- |
| acceptance `Wire` | it sends JSON that the library never would, over the JDK's WebSocket |
| acceptance `RawSocket` | it stalls within a frame, or leaves pings unanswered, which no WebSocket library will. Three tests each had their own |
| `bench/net` | it stamps each push as it is read, on 40,000 sockets ([why](load-generator.md#staying-out-of-the-figures)) |
| `bench/peers` | every system there is watched by the same bare consoles, so that none pays for a library |

## Graph models

The oracle takes any query and copies the graph for each revision. The kit's ledger knows one workload and keeps up with a real
cluster. Both implement `Model`, and `CheckerTest` holds the ledger to the oracle.

## Load generators

These were not merged, by reasoning and with no figures. What they have in common is already shared: the Java client, `Tap` and the
oracle's random commits and queries. The rest of each is its workload, and a workload is what makes a test find what it finds.

| Generator | What it must be |
| --- | --- |
| the simulation's `Workload` | one seeded thread on simulated time, with any query |
| the live engine's `RandomClients` | below the client library, since it blocks and unblocks the engine's outlets |
| the fault suite's `Load` | real threads and sockets, and only commits whose effect the ledger knows |
| `abreast bench` | fast enough for 200,000 commits a second, so it sends the bytes of a file's lines. The fault suite runs it for `--workload` |
| the rolling upgrade's | only what the older release understands, in commits large enough to force checkpoints |
| the soak's | ever-new ids, names and texts, which a bank of fixed size never makes |
| `bench/peers` | the same writes as SQL and as commits |

One generator for all would need a switch for each row of that table.
