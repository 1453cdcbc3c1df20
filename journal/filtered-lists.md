# Filtered lists and inherited rights

Fresh panels on a drive, a job board and a music graph showed usual lists that took up to 190 ms to open or 7 ms a commit.
Each was first spelt by hand in the way that the planner likes, which showed what a rule could gain. Then its neighbours were tried.

## What each change gains by itself

The figures are single runs of `scripts/cliffs` with 1,000 consoles and 5,000 commits on a busy machine. Memory repeats, but times vary by two or three times.
Memory and opening are for one console. Where a run ran out of time, they are for the consoles that it had opened.

| Change | Panel | Before | After |
| --- | --- | --- | --- |
| `Joining` | my firm's newest documents that I may see | 20 ms, 600 KB | 1 ms, 23 KB |
| the same, past an aggregation | my documents with their tags | 90 KB | 25 KB |
| a test's path counts in the choice of a start | documents that I own, or may see by either of two paths | 118 MB, and one view took the whole run | 1.2 ms, 83 KB |
| the same | the first panel, with the test on the folder | 11 ms, 275 KB | 1.1 ms, 38 KB |
| the same | the first panel's count | 46 ms, 1.4 MB | 5.6 ms, 180 KB |
| `Pages` | `size(rows), rows[$page * 10..$page * 10 + 10]` | 2,085 µs a commit, 122 KB | 48 µs, 4 KB |
| the same | that page unwound | 498 µs, 35 KB | 62 µs, 3 KB |
| a total goes after the ranking | a count, and the same match again for a page | 292 and 319 µs | 47 µs |
| `PropertyTypes` | `toLower(title) CONTAINS`, by salary | 20 ms | 1.4 ms |
| `Quantifiers` | jobs for which I have all the skills | 5.5 ms, 208 KB | 2.8 ms, 81 KB |
| `Quantifiers`, and then `Joining` | documents of a space with any of some tags | 56 KB | 30 KB as spelt by hand, and then 12 KB |
| listed names are hubs, as listed ids are | the top three of each of my genres | 11 advances a commit, 46 KB | 4.9 advances, 3 KB |
| a group's place is found apart from its list | the same | 4.9 advances, 3 KB | 1.7 advances, 7 KB |

No plan of the eight hand-written workloads that were compared uses the three rules, and the choice of a start and the listed names changed none.

## Options, and wrong guesses

- The first panel's 190 ms were mostly `NOT d.trashed`, which could fail and so had every row tested. Knowing the flags took it to 20 ms.
- `Joining` first compared only the visits of the two starts, which were 3,931 and 4,159. What differs is the test that the other side keeps for each rejected row.
- The planner's candidates start from an `EXISTS` too, but in a subquery, where no ranking's cut-off reaches. That is the 83 KB against 23.
- A page's count could stay first, where all pages share it. But only the outermost ranking has a cut-off, so every write to a shown property would wake the view.
  With the ranking first, each page counts for itself. So a total of more rows than are ranked stays first.
- `all(k IN [pattern] WHERE k IN mine)` rose from 179 to 236 KB as an `EXISTS`, since each row's subquery keeps the list. It now stays a loop.
- `toLower()` fails on a number, and an error in any row counts. So the index could give the order, but the walk could not stop.

## What is left

- `u = me OR EXISTS { a path }` on a ranked hop still takes 25 ms and up to 600 KB. The first side names no start for the document.
- Jobs for which I have all the skills keep a subquery for each rejected job, as the spelling with `NOT EXISTS` does.
- A key such as `toLower(d.title)` gets candidates and no `Joining`, at 83 KB.
- A total with grouping keys stays ahead of a ranking.
- One pattern with `hub.name IN $names` is cut at the hub only if a rule has already divided it, since the cut takes any `IN` to be able to fail.
