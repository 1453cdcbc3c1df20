# One console's write ended every voter

## Who found it
The tester of the limits of size, a model, on 0.11.1.

## How it showed
140,000 documents had 250 readers each, under `$auth.uid IN this.readers`. A write that found one by a property ran every voter out of memory, and again at each start. With fewer documents the index fitted, and the graph's limit fell below its size.

## Cause
The log allowed the index by 12 bytes a vertex, and no voter could refuse it. It takes about 17 bytes a reader.

## Fix
Since level 7 only the leader runs queries, so no voter needs an ordered index to apply the log. A voter now drops the largest once the graph's memory is seven eighths full and they take over an eighth of it. It looks while it builds, as commits move entries, and after each log entry.
The leader then scans, and a commit that is too long for that is told why. The index gets another try after a restart, or once the graph has shrunk by a quarter.

A replicated count of lists' elements was the other option. It needs a new level, and so would not have opened the folders that 0.11.1 left.
A slice of a build is also cut at 262,144 entries now. With two lists it could have passed the million that its sort can number.

## Test
`OutgrownIndexTest`.

## Cost
Such a write gets `too_expensive` on a large label. Building the index until it proves too large holds up commits.
