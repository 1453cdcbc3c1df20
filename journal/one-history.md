# Nodes that never differ in silence

## The problem

Replicas checked the digest of every block, but voters compared only revisions. A cluster was grown from one voter to three, and
the first machine was put back to a snapshot from when it was alone. It led by itself for a moment, acknowledged revisions 2, 3 and 4
after 106, and then rejoined. JRaft acknowledges entries at or below its applied index unread, so it skipped the real ones. All three
were ready at one revision with different rows. Where a voter did notice, it halted, and that could be a healthy one.

## What was chosen

- **The leader's answer carries its digest.** Every node already asked for the leader's revision four times a second. Lag now falls, and
  a fresh read is released, only once the node's ring of blocks passes through that answer. No stored format changed, and the check
  works on an idle cluster and for any cause.
- **The leader counts heads.** A follower sends its own head with each request. From the first contradiction the leader takes no commit
  until a majority agrees with it past that point. That pause is also what lets it find itself wrong: at rest, followers end at one
  revision, so their heads can be compared with each other.
- **The whole node starts afresh inside its process.** Its files are kept, and the folder keeps the cluster's id.
- **An epoch beside the cluster's id** lets a client notice a machine that leads alone.
- **New fields go at the end of old messages**, which 0.2.0 ignores. A rolling upgrade of three voters and two replicas under load, with two
  changes of leader after each step, lost none of 22,296 commits and gave no stale answer in 5,967 fresh reads.

## What was weighed and not built

These were rejected by reasoning, so they have no figures.

- **Have every new leader wait for a majority's heads.** Then a failover would wait for the slowest survivor to apply its log. Only a leader
  that has not been compared since it loaded its graph waits.
- **Put the epoch into the cluster's id.** Clients pin the id, so growing a cluster would have turned away every console at its next
  reconnect. Peers would also have refused the old founder, which would then have stayed ready, alone and wrong.
- **Exit, and let a supervisor restart the node.** The machine that was put back has its old list of voters too, so it would find nobody.
- **Replace only the graph.** The live engine assumes that a graph's revision never goes back, and caches by revision.

## Wrong guesses

- The node first started afresh with the voters that its own log named. The founder had skipped the entries that added the others, so it
  named only itself, and stayed down. The verdict now carries the leader's list.
- With no majority, the leader at first just stopped answering. The simulation showed that its followers, which never saw a contradicting
  answer, went on serving reads with `min`. The leader now tells them.

## The end of the log

Each record proves how much was flushed before it, but a log whose end is deleted or zeroed loses that proof too. A lone voter started
without 33 commits when the last 4 KiB read as zeros. A file of 24 bytes, `raft/end`, is now written after each flush. It is never flushed
on a commit's path, so after a power cut it is only a lower bound. Flushing it would double the flushes of every commit, to catch only
damage that comes together with a power cut and lies in the last seconds of the log.

## Slow commits

A confirmation waits for the leader's apply thread, so twelve deletions of hubs looked like a lost leader, and every node ended its
groups. Answering with the last applied revision would have been quick, but followers may apply an entry before the leader does, so a
fresh read could then be older than a push already seen. The leader instead says in its heartbeat that it is busy. In a run of 9.4 s of such
deletions, no group ended, a node was ready throughout, and the only errors were `behind` on fresh reads.

## The exact rules in 0.11.0

The digest doesn't cover indexes. So each voter compares an index with its data before a constraint first relies on it, and then goes on comparing, at about 1,000 vertices or edges a second.
If an entry is missing, the voter builds the index again.

A voter also compares each replay of its log with what that log led to before, and halts if they differ.
