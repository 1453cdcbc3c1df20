# Evaluations end in turn

## The problem

Long jobs took equal turns on the slow lane. When 24 consoles each opened a different costly list at once, the first had rows after 7,978 ms and the last after 8,016 ms.
Equal turns are the worst order for jobs of like size: all end when the last would have.

## Options

| Order | For | Against |
| --- | --- | --- |
| First come, first served | the least mean wait for like jobs | a runaway holds a thread for about 30 s, and a list that needs ten slices waits behind the whole crowd |
| Least served first | short jobs never wait | like jobs still end together |
| **A line that gets three turns in four** | near the first for like jobs, and no job gets under a quarter of its former share | the first in line takes a third longer than alone |

Only the third was built. Views that start from nothing and reads stand in the line, by client, and a client goes to the back after 16 of them. So a group's members end together.
An evaluation keeps its first four turns, and updates of views keep all of theirs.

## Figures

These are single runs of that crowd over 250,000 loads, with a filter that no index serves, on a crowded machine. The node had four cores.

| Build | First, ms | A quarter | Last |
| --- | ---: | ---: | ---: |
| 0.10.0 | 7,978 | 7,993 | 8,016 |
| with the line | 690 | 2,075 | 5,490 |

The work is the same, so the last column differs by the machine's noise. We first ran the crowd with `search()`, as it was reported. That has since got cheap, and all 24 had rows in 372 ms, which shows nothing about their order.
