# What 0.9.1 took from 0.10.0

0.10.0 was never released, since [two of its tests failed](two-failures-of-0.10.0.md). Its whole tree is commit `4b48a050`; its own commits were not kept. The commit after that restores 0.9.0.
Its feature level 9 and its formats bind nobody, and 0.9.1's level 9 is another. Whoever takes that work up must number them anew.

## Taken

| Bug that 0.9.0 had too | Where |
| --- | --- |
| A lagging group could look live | [old rows looked live](bugs/old-rows-looked-live.md) |
| Ended groups kept their views, so an overloaded node ended nearly all | [ended groups](bugs/ended-groups-kept-their-views.md) |
| A leader with a slow disk took a lagging voter for caught up | [the slow leader](bugs/slow-leader-took-a-voter-for-caught-up.md), now with a test |
| The loop of `Move.between` | [assumptions](assumptions.md) |
| One stage of very many unique keys ended every voter | fixed anew, since 0.10.0's limit left a stuck cluster stuck |

## Fixes still to take

These bugs are among the known issues, and 0.10.0 has a fix to start from.

- One tenant's negative cost fails another's search: `journal/bugs/negative-cost-fails-every-search.md` there.
- The limits on work count hidden rows exactly, and a fixed condition in a permission's loop runs before its claim: `journal/veiled-limits.md`.
- A forerunner takes its console's place: `journal/bugs/consoles-flapped-at-a-nearly-full-zone.md`.

## Left

The features are the archive, `restore --until`, `history`, `changes`, `purge`, zones and the authors of revisions. Their own bugs went with them. All speed work and the rearranged manual were left too.

That build also left three leads. Its soak failed once, when a voter's heap rose by 6 MiB as it became leader. The term rose to 7 in that run with no planted fault. And on four starved cores its audit failed `requests` and `lagging` once each.
