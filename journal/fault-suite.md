# The fault suite

The problem: check every push of 4,000 consoles, at 10,000 commits/s, for 30 minutes, while nodes fail. That is about
18M commits and 60M pushes.

## The model

| option | verdict |
| --- | --- |
| the naive store and evaluator | the store copies the graph for each revision, and queries scan it; kept as the oracle for the next option |
| a ledger for one workload, with every version of every number | chosen: eight bytes a version, and any revision by binary search |
| sampled reads at a push's revision | trusts the system to check itself, and misses a lost commit |

The ledger needs every commit's outcome, so writers retry for ever. A gap in the acknowledged revisions is an empty
commit as soon as every commit sent before the next acknowledgement has its outcome. That lets the checker follow the
record in one pass, and report a breach seconds after it happens.

Messages are recorded at the socket. Above it, the client library would turn a wrong `base` into a quiet reconnect.

## Partitions without root

Network namespaces need root, which CI may not have. A proxy in front of each node cannot tell who dials it, so it cannot
cut one pair. Instead each node's JVM gets its own hosts file, in which the one advertised name is a loopback address of
that node's own. The address that a proxy is reached at then names the dialler.

A proxy accepts a connection even when its target is down, and then closes it. So it never shows "connection refused"
or a lost handshake; only separate machines do.

## Wrong guesses

- `kill-in-checkpoint` first killed whichever node began a checkpoint first. That was always a replica, so no voter ever
  wrote one, and the catch-up faults after it never copied one. It now picks its victim beforehand, and both faults print
  whether they left a half-written file.
