# A leader on a bad link

**Problem.** A leader on an 8 Mbit/s link stayed leader, with commits 7 s late and growing, while two healthy voters looked on.
With 30% loss they were 540 ms late. Its heartbeats still arrived, and Raft asks for nothing more. It should yield within 5 s,
and plain overload must cause no election.

## What to measure

Only the last was built. The others fail on paper.

| Signal | Trouble |
| --- | --- |
| Commit latency | also high with slow disks or a long apply, which a new leader would share |
| Heartbeats' round trip | they have their own connection, so a link that is throttled by connection looks healthy |
| A ping behind the appends, against a fixed limit | if every link is slow, each leader in turn yields |
| **That ping, against a follower's time for the same load** | costs a few probes, only while the leader is slow |

The leader yields once a third of the last 2 s were over 50 ms, a follower is four times as fast, and three more samples are slow.
It ignores a sample when its own timer was late. A successor that is just as slow holds on for a minute.

## Results

Three voters in network namespaces on one busy machine, 3,000 commits/s of 300 bytes through a follower. A token bucket slowed the
link both ways, and a firewall rule dropped what the leader sent to its peers.

| Fault | Runs | Another voter led after |
| --- | --- | --- |
| 8 Mbit/s | 5 | 1.8 to 3.3 s |
| 30% loss | 5 | 1.8 to 3.0 s |
| Every link at 8 Mbit/s, for 20 s | 6 | never |
| 5% loss, with commits at 5 to 10 ms | 1 | never |
| Overload for 20 s: small commits or 4 MB ones, on many cores or one a voter | 4 | never |

The last two rows were taken before the probes had a least size, when yielding was easier.

## What failed

- **Handing over as on `SIGTERM`** takes three round trips on the bad link, and refuses commits meanwhile: 3.3 s at worst in two runs
  with loss. After 400 ms the leader now falls silent, and the others elect one of themselves. The longest pause in the ten runs above was 2.2 s.
- **A probe every 2 s.** One run took 4.8 s, probably because a cold follower's first probe was slow. Probes now start 400 ms apart.
- **A probe no larger than what was in flight** let a leader yield when every link was slow, in one run of two. A small probe fits in a
  token bucket's burst. It is now at least 128 KiB.

## A leader that is gone

| Five runs each, 1,000 commits/s | Longest gap between acknowledgements |
| --- | --- |
| `kill -9` | 79 to 155 ms |
| `SIGSTOP` | 743 to 821 ms |
| Cut off | 728 to 868 ms |

Followers now keep their links to each other open. Before that, three kills gave 106, 107 and 319 ms; so few runs prove little on one
machine, but between sites it saves two handshakes. We left the 700 ms timeout alone, because collector pauses of 500 ms have been
[seen](consensus-library.md#wrong-guesses), and it leaves consoles over 2 s of the 3 s that they are allowed.
