# What the simulation runs, and what it found

Each module had seeded tests of its own, against a stand-in for its neighbours. The question was what
goes wrong between them, so the simulation joins the real graph, views, engine, feed and client.

## Choices

- **A model in place of Raft.** JRaft owns threads and timers, so no seed can replay it. The feed's tests
  already had a simulated network and a model of the log, and the simulation borrows both. Each voter
  still applies the entries to a real graph, and loads real checkpoints.
- **Checks at the client, and at its socket.** The client hides a faulty push by reconnecting, so a check of
  its states alone would pass. Each push must also be accepted.
- **The true log, not acknowledgements.** The fault suite's checker rebuilds history from what clients
  saw, and knows one workload. Here the log is at hand, so the oracle can judge random queries.

- **One kit with the fault suite.** At first each had its own checks, as did the live engine's tests. They now share one
  checker, which takes either model and learns of commits from the log or from acknowledgements. One model was not possible:
  the oracle copies the graph for each revision. We expected less code, and got slightly more, since the checks were never the
  bulk. What we gained is that each rig now makes the others' checks too. Planting a bug for every moved check showed that
  one, "a refused commit never applies", had never been reached.
- **The server's own session.** A copy stood in for it at first. The real one needed only its clocks handed in.

No other design was built.

## What it found

The first 60 seeds found nothing, though every planted bug fired. That was weak evidence: two planted bugs
fired in only one seed of six, because faults seldom hit a node that had clients. Faults now favour those.

| Fault | Found by |
| --- | --- |
| looking for a keyed edge that the same block had made and removed halted the node, and every voter alike | one seed in about 170; 19 in 50 once commits revisited their own changes |
| a read with a minimum was answered at revision 0, from the empty graph that stands in during a copy | reading the code; then 2 seeds in 90, once graphs were also reloaded at random |
| the first fix for that ended groups for good with `too_expensive`, since views kept failing on the closed graph | 13 seeds in 120 |
| a node that raced through a backlog blamed a cheap member in the same way | 1 seed in 90 |
| a push for time alone gave a `first` whose predecessor had never been evaluated, and differed | 1 seed in 90 |
| a socket kept full by other answers never carried `lagging`, so a group 4 s old looked live | 1 seed in 170 |

`FoundFaultsTest` keeps a short scene for each. The lesson of the first two is that more seeds of one mix
found less than a change of the mix did.

## A thousand seeds on the finished code

Seeds 20000 to 20999 broke "old data never looks live" twice, which the ten seeds of `./test` had never shown. On a slow
socket thread the sweep that sends `lagging` came late, while old pushes still went out: a push now checks the lag first.
On a congested socket two groups took turns at the one notice allowed for each drain, and the client took any other answer
as proof that the notices had stopped: now only the group's own push, or `alive`, ends a lag. Each has a scene in `FoundFaultsTest`.

Seed 30146 left three groups lagging for ever, and the fault was the simulation's: a notice written to a draining socket made it
writable without the event that a real one gives. With that mended, seeds 30000 to 30499 pass.

## Seeds that did not replay

Five of 60 seeds gave another trace in another process, each parting where two views were advanced in the other order. The relays of
`Interest` were kept in a hash map whose keys hold an enum, and an enum's hash differs between runs. Kept in the order of their
coming, 160 of 160 seeds gave one trace under two different generators of identity hashes. The test that replays one seed had never met it.

## The fault suite's check of old data

It was left out of the simulation at first, because it raised two alarms there. It now runs, counting from when the node wrote each message.

- **A node that woke from a pause** sent `node_lag` a moment before its groups' notices (1 seed in 480). We first took that for a false alarm.
  But any message ends the silence by which a client would leave, so the node now sends the notices first, and the check stays as it was.
- **The last push of a catch-up may be many seconds old**, and the next heartbeat is due 5 s after that push. The check counted its 8 s
  from the commit, which is more than the protocol promises. It now counts from a push that came within 1.5 s of a notice. A group that
  lacks a change is still held to 3 s.
