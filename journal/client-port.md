# Who may connect

## The problem

A node must be safe by default, and still start with one command on a laptop. A backend must mint console tokens
without being able to join the cluster. No option here was built twice or timed: these are choices of policy.

| Question | Options | Chosen, and why |
| --- | --- | --- |
| When are tokens needed? | off loopback only; whenever there is a secret | Whenever there is a secret. A node on loopback behind a reverse proxy would otherwise be open to the world. |
| What signs a token? | the secret; a second secret; a key pair; a key derived for each role | A key for each role, derived from the secret. There is one file to hand out, and the `read` key can't make a `write` token. |
| What keeps web pages from a node with no secret? | check `Origin`; check `Host` too | Both. A page can point a name of its own at loopback, and is then its own origin. |
| Is TLS required off loopback? | yes; no | No, since a node must start with the secret alone. Tokens then travel in the clear, which the node says when it starts. This is the weakest default that we know of. |

## What we got wrong

The first port bounded each connection's memory by no longer reading from it, and we took that for enough. A review
with tests (`CrowdTest`) showed four gaps. Netty's decoders ask for more input by themselves while a message is
incomplete, so a paused connection went on being read. A client with no token could park 16 MiB on each connection.
Eighty large requests at once filled a 1 GiB heap. And stalled readers of large snapshots had no common bound. Each
now has a limit for the whole node.

One scheduled task for each connection sent `alive`. With 10,000 consoles those tasks took about a tenth of the socket
threads' time and survived every collection, so one sweep over an array replaced them.

## The memory of a message

A request counted as 16 MiB whatever it decoded to, and a million small maps are twenty times that. A feed built a whole revision as
objects before it met the limit of a push. Both are now charged as they grow, and a feed writes each change as it finds it.

Charging alone would have let a few large messages each take part of the room, and all fail. Waiting for a turn on the pool's threads
would have held up small ones. So a job that outgrows a 64th of the account starts again on one thread for bulky jobs. Feeds have a
thread of their own, so that a crowd of them can't delay commits.

Generated requests on a heap of 256 MiB then killed the node again. Commits in flight weren't charged, and the maps of parameters
were weighed too lightly. We mended both together, so we don't know which mattered more. `SmallHeapTest` keeps that check.

An error with no id stops a whole client, so the id must be found even after a fault. We tried Jackson with every lenient setting, but it
refuses half a surrogate pair in a name under all of them. A scan of quotes and brackets now finds the outermost fields.

## The cost of a push

One node served 8,000 freight consoles at 5,000 commits/s and 22,000 pushes/s, on a busy machine. The figures are all of the socket
threads' time divided by the pushes, so they include commits and `alive`. Each pair ran side by side.

| µs a push | user, before | user, after | kernel, before | kernel, after |
| --- | --- | --- | --- | --- |
| against the commit before | 16.5 | 13.4 | 21.2 | 20.8 |
| against 0.2.0 | 15.1 | 12.6 | 20.5 | 20.0 |

Small messages now go from a few reused buffers straight to the socket, and a busy connection's timer is skipped. We had hoped to come
near the 7 µs of a bare write. But on that host `send` alone was 46% of the profile, or 16 µs a push, with the receiver's TCP in it. Of the
rest, sleeping and waking took 13%, commits 14%, and comparing and encoding rows 6%. `alive` took 8%, nearly all of it its own write.
Only fewer writes would gain much more, which is why a group may ask for `every_ms`.

A lane used to write its pushes in the order of their arrival. It now alternates between the oldest and those of the oldest small commit.
Newest first would have buried a small commit under a hot one's later chunks, and a plain round robin could starve the hot one. With
16,000 consoles on one changing view, a small commit made 8 ms later reached its console in 70 to 77 ms at the median before, and in 9 to 18
after (three runs of 50, taken in turn). On freight, where each group has views of its own, we could see no gain beyond the noise.

## Decoding a commit

Each change is now encoded as it is read, by one reader and one codec. Its bytes equalled 0.2.0's on 200,000 freight commits and 300 lines
of the graph. It is no faster. These are the best of 16 warm passes, in two or three runs:

| | a small commit | a line of the graph |
| --- | --- | --- |
| Jackson's tokens alone | 0.7 µs, 0.8 KB of garbage | 0.35 ms |
| 0.2.0 | 1.7 to 1.9 µs, 3.4 KB | 0.8 ms |
| streamed | 1.9 µs, 2.5 KB | 1.0 to 1.1 ms |

We had expected a third of the time, which a parser written by hand can reach. On Jackson the profile is flat, and the tokens alone take
that much. We kept the change because a large commit is no longer held as objects, and because its vertices are now told apart by a keyed
hash, where a client could make their Java hashes collide. Listing names by their bytes too was slower still, so they stay in a map.

## The exact rules in 0.11.0

Peers answer a challenge with an HMAC, so the secret never crosses the network. Under TLS the answer
also covers the certificate that the peer saw, which defeats a relay without any authority.

However much time for Cypher one subject has just taken, only that subject waits for the share to recover.
While a subject waits for its own large request, its waiting closes that request's connection only if nothing more has come for 10 s.
A view that several clients use is not stopped because one of them holds too much memory, and one subject's slow groups don't make a node refuse those of others.

Connections that have shown no token don't count towards a node's limit, and the oldest gives way when file descriptors run out. Each peer port keeps at most 100 that have not proved the secret.
