# A decider that loses its core

**This was built, showed no clear gain, and was taken out again.** Commit `2a36ecb8` has the code.

## The problem

Commits are settled in their order. On a crowded machine, the leader's deciders ran on 1.6 cores while they waited 3.2 cores' worth, and a worker that loses its core holds up to 16 commits that all later ones wait for.
Changes of priority had only moved the backlog to the consoles.

## The design

A worker that has finished its commits, and finds no others handed out, looks at the head of the line. If that is still running, and is 24 or more places before its own last commit, it runs **backups** of the stalled commits itself.

A backup is a new `Attempt` with the same place and time, which replaces the old one under the sequencer's lock. The two share nothing that a worker writes, and the old one's ruling is dropped.
So the settling thread sees an ordinary attempt, and the argument for serializability is unchanged. A commit gets one backup at most, so this keeps at most twice what the line did.

Each run pays for its steps from the share. So a batch gets no backups once one of its commits has taken more than the free steps, since its worker is then slow and not stalled.

## Measured

One process ran a sequencer with seven deciders, an apply thread and a log that only waits 3 ms, on four cores of a busy host. Other threads spun in bursts of 1 to 3 ms, and took 2.2 to 2.4 of the cores.
The settings took turns every 200 ms or so, 50 to 60 times each. Cells are the p99 of an acknowledgement in ms, and each pair is one run.

| Load | Without | With |
| --- | --- | --- |
| a control room, 7,000 a second | 14.9, 18.1 | 14.6, 17.5 |
| a control room, 9,000 a second | 21.2 | 17.6 |
| bookings, 15,000 a second | 28.3, 20.4 | 27.2, 19.7 |

**The gain is small: 2 to 4% in four runs, and 17% in one.** It won all five, but two variants in the run with 17% had 21.4 and 29.0, so the noise is about as large. The deciders' CPU was the same within 2%.
About 1 to 5% of the commits got a backup. Runs with backups at different places gave the same revisions and results.

## What failed, and wrong guesses

- We expected more commits a second under contention, from backups or from a line of 1,024. Neither showed above the noise. With eight spinning threads, the apply thread had 0.26 to 0.28 cores under every setting, which is its fair share.
  **Once the deciders are cheap, a crowded machine's limit is that one thread.** At full size it already ran or waited for a core 87% of the time. Only spare cores or a cheaper apply can lift that.
- A settling thread that loses its core still stops the line, since its state can't be handed over. Settling takes about a fifth of the deciders' time.
- We expected cold deciders to explain a first backlog. Every node rehearses them already. After 16 rounds, the first 8,000 real commits took 40 µs each against 29 later, and the compiler worked for 1.5 s.
  With no rehearsal they took 266 µs, and the compiler 16 s. So we only added a ranking by an edge's property to the rehearsal, and followers don't run their clients' statements for practice.
