# The order of commits

## The problem

Two faults put an older value over a newer one. A client's retries each had their own back-off, so a field saved while it was
typed kept an older value in 6 rounds of 6. And a replica that gave up on a paused parent sent the next commit by another,
after which the parent woke and passed on the first: 5 rounds of 5.

## One writer

| Option | Why not, or why |
| --- | --- |
| One commit in flight for each client | A client would make one commit for each round trip. Not built. |
| Dense seqs, each waiting for the one before, as in Kafka | A commit that a node refuses, or that the client gives up, leaves a gap that needs a filler or a new writer name. Not built. |
| Each commit names the open one that it follows | Chosen. The client closes a gap by naming another, and the log keeps one number for each writer. |

## One connection

Raw clients send no such field, so the node numbers commits itself. One sequence for each process serves all its connections, and
the log keeps a number for each process instead of each connection. Numbering a node's routes would take fewer bytes, but misses a
node higher in the tree that gives up and changes its own route. Each commit carries 16 more bytes in the log, and none in the feed.
Applying one-property commits from eight writers took 0.3 to 0.5 µs longer with both kinds of order, in two runs on a busy machine,
and each left about 56 bytes more in history, since the writer's record changes with it.
After the change the paused parent overwrote nothing in 5 rounds.

## Time

The retry table aged by the entries' time, a second at most for each step ahead. A leader whose clock hovered at the edge of
the voters' tolerance flipped between two times, and a day passed in 450 s. The table now ages by the leader's monotonic clock.
Each leader starts that at a random reading, so a change of leader shows as an absurd step, which counts as none.

Revision time follows a jump ahead gradually. A fixed rate of twice real time would be the simplest bound, but a machine that
wakes after a night's suspension looks the same as a wrong clock, and would be late for as long again. So the rate doubles each minute.

## A revision's time in 0.11.0

The leader's clock gives way to the voters' median if it is over 10 s from that. If no majority runs and agrees, the clock counts that has kept to the time on which one last agreed.
A voter that starts learns that time from the others. If no majority has agreed since all voters were last down, the leader goes by most of the clocks
that run, or else takes the earliest clock that is not behind the newest revision.

Other nodes ask for the revisions that move `timestamp()` by the leader's clock, so their own may be wrong.

A running voter follows a jump ahead gradually: it gains a second in each second, and that rate doubles every minute.
