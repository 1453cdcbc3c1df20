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
