# What the sockets cost with churn

The socket threads took 4.7 cores on the control room's four nodes, and the budget is 3.5. These are shares of their time at full size, kernel included, on a cluster that had fallen behind and took about a third of its commits.
The last column is an eighth of that load, on one voter that kept up, with uncompressed certificates and an `alive` after 1.9 s.

| Work | Full size, % | An eighth, % |
| --- | ---: | ---: |
| writing pushes, of which seven tenths is the kernel's `send` | 18 | 21 |
| `alive` | 17 | 4 |
| TLS handshakes, and decrypting | 10 | 10 |
| accepting, upgrading, tokens and closing | 9 | 11 |
| taking cuts, and encoding them | 8 | 10 |
| decoding requests, and encoding commits for the log | 8 | 17 |
| sweeps and placing | 6 | 4 |
| waiting for sockets | 4 | 2 |
| pongs | 0.1 | 0.1 |

When the help desk's consoles were shed and came back, handshakes were two fifths.

## A rarer `alive`

Each `alive` costs a whole write, so only fewer of them help. An earlier trial sent them every 1.6 s to clients that still gave up at 2 s, and lost consoles.
Now a client offers to wait longer, and the greeting says how long: 2.5 s, with an `alive` after 1.4. The second to spare for a late node is as it was, and other clients get what they did.
An idle console gets a third fewer, and one with pushes saves more. We didn't time these figures.

We began with 3 s and 1.9. The two columns above differ in more than that, but suggest that it saved a tenth of the sockets' time. The simulation's clients made no offer, so its tests passed.
When they did make one, consoles of a frozen zone had not all moved within the 3.5 s that `ZonesTest` allows. With 2.5 s they have, and the simulation now always makes the offer.

Notices of lag come from the lane's own sweep, and don't depend on this. Two things do:

- **A frozen node is noticed after 1.1 to 2.5 s, where it was 1.1 to 2.** The first consoles move as early as before, and a large crowd is bound by how fast the others take it.
  With 3 s, we froze one of three voters on four overloaded cores. Its 497 consoles were all fresh after 5.2 s, and the worst had been stale for 4.2. We didn't try it at full size.
- A client holds back a query that a node has worked on for half a second before it fell silent, and knows that only by the node's signs of life. So a silence that begins within half a second of a request is still a short one.

## Handshakes

Netty compresses the certificate chain anew for each client that allows it, with a new deflater. That was an eighth of the handshakes' time on the help desk, and saves a few hundred bytes. It is now off.

| Not built | Why |
| --- | --- |
| Resuming sessions across nodes | clients keep tickets by host, so one that moves has none. A resumed handshake still exchanges keys, and saves only the signature |
| X25519 without ML-KEM | it would save about a quarter of the cryptography, and weaken every connection that offers the stronger exchange |
| A cache of checked tokens | consoles' tokens all differ. It would only spare the generator's own token, for 1% |
| A writer of stored JSON without Jackson | Jackson's own frames are a third of the 4% that those take, and retries depend on every byte |

## The generator

Connecting was bound by the generator. Its socket thread took 1.7 ms for each console, and each process several seconds of compiling. For 40,000 that is about 11 s of its eight cores, which was the whole figure.
We brought back [the sockets without a pipeline](cut-to-wire.md#the-generators-part), which had never been timed in turn. These are core-seconds of one run each, with 5,000 consoles.

| Generator | Socket thread, connecting | Compilers meanwhile | Socket thread, 8 s of load |
| --- | ---: | ---: | ---: |
| Netty's pipeline | 8.4 | 9.0 | 2.6 |
| **none** | 5.6 | 6.3 | 1.9 |

**This gain is the instrument's, and no user sees it.** Compare builds with one generator. Each console still makes a whole handshake, and a message is stamped once it is whole and decrypted.
Cryptography is now over half of connecting, at 0.6 ms a console. So eight cores can't connect 40,000 in under 3 s, and with parsing and compiling they need 6 to 8.

## A rehearsal with changes of panels

The rehearsal sends no `modify`, no `auth` and no claims, so we expected their cold code to slow the first seconds. We added them, and took them out again. These are two runs each, on one voter with 5,000 consoles.

| | Control room, without | With | Help desk, without | With |
| --- | --- | --- | --- | --- |
| connecting, s | 13.0, 10.3 | 8.5, 8.1 | 16.0, 15.1 | 19.5, 22.4 |
| `fresh_ms` p99 of the first 10 or 12 s | 294, 559 | 102, 204 | 194, 108 | 409, 236 |
| methods optimized after the rehearsal, in one run | 1,947 | 1,851 | 2,865 | 3,134 |

The rehearsal ran out of time after 5 to 8 of its 30 rounds, as it often does at full size. So new scenes only displace others.

## The floor

A write's floor is the kernel's `send`, with the receiver's TCP and waking its reader. That is three fifths of what a write costs here. A handshake's is its cryptography, about a third of a connection's cost.
All else is flat: no leaf in decoding a commit is over 1% of the threads' time.

## Stale after 2 s again

In 0.10.0 a patient client showed a frozen node's rows as live for 2.5 s, where 0.9.3 had 2 s. One limit served two ends: to stop trusting the rows, and to give the node up.

| Option | Verdict |
| --- | --- |
| go back to an `alive` after 0.92 s | An idle console would get half as many again. |
| keep 1.4 s, and leave after 2 s | A node would have 0.6 s to spare. By arithmetic, a stall of one second would then move over a quarter of its idle consoles. |
| **keep 1.4 s, turn stale after 2 s, and leave after 2.5** | Chosen. It costs no message. A stall of 0.6 to 1.1 s now shows as a moment of staleness, and moves nobody. |

So the move still comes half a second later than in 0.9.3. The offer is now `patient=2`. Clients of 0.10.0 give 1, and get the 2 s and the frequent `alive` of 0.9.3.
