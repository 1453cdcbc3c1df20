# From a cut to the wire

The socket threads were the largest cost wherever views are cheap: [6.0 of freight's 13.3 cores](figures-0.8.0.md#with-names-tokens-and-tls) under TLS.
A hot commit took 220 to 350 ms, and 40,000 consoles took 8 to 12 s to connect.

"One node" below is one voter on six cores, with 20M edges, 10,000 consoles and all 30,000 commits/s, and a generator on two more. Those cores were its own,
but the rest of the machine was busy, and a cache miss took 260 to 280 ns. Such figures are single runs with a profiler on.

## What a write costs

Freight makes about 26,000 writes a second on one node, of which 21,000 are pushes and the rest `alive`. These are the profile's shares in µs a write, under TLS, rounded.

| | Before | After |
| --- | ---: | ---: |
| the kernel's `send`, with the receiver's TCP and waking its reader | 13 | 14 |
| encrypting | 3 | 3 |
| Netty's pipeline and buffers | 9 | 0 |
| taking the cut, comparing rows, encoding and framing | 5 | 4 |
| sleeping, waking, sweeps and acknowledgements | 5 | 6 |
| the socket threads' cores, with 0.4 for reading commits | 1.30 | 1.11 |

The floor is the first row. A C program that writes 300 bytes to each of 12,000 sockets took 15 µs at the median on the busy cores that day, and takes 7 on a quiet machine.
So a push now costs about twice its floor. All the rows are mostly cache misses, since each connection is touched a few times a second.

## What we changed

**TLS records go straight to the socket.** Plain connections already passed the pipeline by. The outlet now encrypts into one buffer of its thread, and leaves Netty only what
the socket refuses. It stands first in the pipeline, so that it also learns of the records that TLS writes by itself, and never overtakes one.

**Nodes use BoringSSL.** A node already needs Linux on x86-64 and a native library, so this costs no platform. Netty gives BoringSSL only RSA and EC keys, so others stay with the JDK,
and so does the dialling end of a peer's link. We had expected cheaper records, and got none. The gain is in handshakes, where the JDK's TLS was two fifths of the socket threads' time.
Handshakes now also use ML-KEM with clients that offer it, which is about a ninth of that time. A connection's TLS state has moved off the heap, where no account counts it. The node's peak memory stayed at 3.1 GiB.

**One stand-in runs the tasks of all sleeping socket threads.** A hot commit wants many threads, but an ordinary batch has a few pushes for each, and every one had to be woken.
We switched it on and off every 700 ms in one run of plain freight, on one node with six socket threads. Each mean is of 13 periods.

| Cores | Each thread is woken | A stand-in |
| --- | ---: | ---: |
| socket threads | 1.13 (1.07 to 1.23) | 1.06 (0.93 to 1.13) |
| coordinator | 0.53 (0.48 to 0.60) | 0.49 (0.39 to 0.55) |

We had guessed three times that gain. A task may now wait about a millisecond for the stand-in before its own thread is woken. We didn't measure that cost by itself.

**Silences last 920 to 940 ms,** where they were drawn from 780 to 920 so that a hot commit would not echo. A crowd is now spread by starting early, at the lowest even rate that is in time.
By arithmetic that is 8% fewer `alive` messages, and an echo of twice the usual rate in place of six times. It was not timed by itself.

## The generator's part

We laid the samples of every thread of both processes on one clock, in steps of 20 ms. This is a hot commit of social on one node, after the changes above.

| ms after the commit | Who works |
| --- | --- |
| 0 to 40 | the coordinator lends, and views take 100 ms of CPU. No socket writes yet |
| 40 to 105 | three socket threads write |
| 105 to 155 | only the generator, which is still reading |

So a third of that figure was the generator's. Pushes to untouched groups wait in the same backlog, whatever a node does to let them pass.
Only a quarter of a read was the kernel's. We therefore put the generator's sockets on Netty's event loop with no channel or pipeline, and with their own framing (`18de8459`).
A message was still stamped once it was whole and decrypted. In a hot commit of plain freight the reader was then at most 60% busy.

**Any such gain is the instrument's, and no user sees it.** Compare builds with one generator. The two generators were never timed in turn, and at full size we can show no gain:
the old nodes' hot commits below are no faster than the 250 ms of an earlier run with the old generator. So we took those 470 lines out again.

## At full size

Three voters and a replica shared 24 cores of a quiet machine. The builds took turns at `SECURE=1 WARMUP=10 MEASURE=18 bench/run` on freight, both under the new generator.
Every run is listed, and none had a violation or lost a console. The host was busy during the first. Times are in ms.

| Build | `fresh` p50 | `fresh` p99 | `ack` p99 | Worst hot | Untouched p99 | Connecting, s | Cores | Sockets | Coordinators | Generator |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| before, `f3081a68` | 13.8 | 77 | 51 | 388 | 137 | 16.0 | 15.0 | 6.3 | 2.2 | 3.9 |
| | 5.2 | 17 | 13 | 262 | 112 | 13.1 | 13.5 | 6.1 | 2.6 | 3.6 |
| | 5.2 | 23 | 19 | 287 | 105 | 11.3 | 13.5 | 6.0 | 2.5 | 3.6 |
| after, `8f3c1a5d` | 5.5 | 19 | 14 | 190 | 85 | 9.8 | 11.4 | 4.5 | 2.2 | 3.6 |
| | 5.2 | 16 | 12 | 184 | 59 | 8.7 | 11.3 | 4.4 | 2.3 | 3.5 |
| | 5.1 | 23 | 18 | 164 | 71 | 9.0 | 10.8 | 4.3 | 2.2 | 3.5 |

The nodes save two cores, and a hot commit takes a third less. Ordinary latency is as it was. **All four targets are still missed:** 10 cores, 75 ms for the hot commit,
25 for untouched groups, and 4 s to connect. No other workload was timed in this way, and none without TLS.

## What we didn't build

| Option | Why not |
| --- | --- |
| Encrypting records ourselves, with keys taken from the handshake | it could save about 2 µs, for a record layer of our own |
| TLS in the kernel | this kernel has none |
| io_uring | Netty's crashed in earlier trials, and the cost of `send` is TCP's work and not the call |
| Another congestion control | Reno took 13 µs a bare write and BBR 15, in one noisy run each, but BBR's own code was under 2% of `send`. It is the operator's choice |
| The coordinator as the stand-in | it is the busiest thread already |
| Few socket threads, with helpers that only write in a burst | handshakes and commits need the threads too |
| The kernel's time of arrival as the generator's stamp | it would hide the generator's backlog by changing what is measured |

## What is left

- Half of a push is the kernel's, so only fewer writes would gain much more.
- A hot commit of freight fills all six cores of one node, with views, writes, reads and the collector. It needs cheaper views, and an earlier first write.
- Connecting is now mostly first evaluations. On one node they took 2.3 to 2.8 cores, and the sockets 1.1 under TLS and 0.6 without.
- At full size the socket threads take more for each write than on one node, and the generator takes 3.5 cores. We have no quiet profile of either.
- A node rehearses without TLS, so its first handshakes run on cold code.
