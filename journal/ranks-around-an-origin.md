# Keeping ranks around an origin

A plain rank tells only the first seven bytes of a text apart. So a view ranks texts around an origin, which is a text near its first rows.
That has caused [three](bugs/search-ranks-strings-two-ways.md) [wrong answers](bugs/ranks-of-two-scales-lost-rows.md), each where the two scales met.

| Option | Verdict |
| --- | --- |
| Delete origins | No. All titles with a prefix, URLs and ISO times would tie, so each such page would read and keep its whole label. [One measured query](ranking-from-the-other-end.md) takes 121,000 steps without them, and 12,600 with them |
| Give such ranks a type of their own | No. A bound is of either scale, as the data decide, so both would need the same type. It would not have stopped an origin that comes late |
| Mend the two callers | No. That was done once before |
| Let one object settle the scale, and give plain ranks only through a region | Chosen |

The scale can now be wrong in no caller. A bound comes only from a shortlist, a shortlist's ranks only from `Cutoff.rankToKeep`, and that closes the choice of an origin at its first text.
A bound that is no text's rank means the same on both scales.

These are all the places that compare something with a view's bound:

| Place | Why its scale is the bound's |
| --- | --- |
| `Binder`, `IndexSearch.withinBound`, `Cutoff.excludes` | They rank by `Screen.rankOf`, with the view's origin. A sieve keeps that origin in its row |
| Index ranges, sieves' regions and a hub's selection | They take plain ranks from `Screen.region` or `regionOfVisible`, which translate the bound |
| `KeyBlocks` | It gives a text no block |
| `Slope`, `Nearness`, `Shortlist.roundest` | They use a bound only if it is a number's |
| `Ranking`, `RowOrder`, `MovedBound` and row views | They have only plain ranks, and never see this bound |
