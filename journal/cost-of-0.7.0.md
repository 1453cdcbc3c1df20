# What the changes of 0.7.0 cost

On Freight, against 0.3.0, the p50 of `ack` and of `fresh` was higher in every run, by about 0.3 and 0.5 ms at the median. The worst hot commit was later too.
0.6.0 was not run, so the comparison covers the changes of 0.4.0 to 0.7.0 together.

Builds of 0.3.0 (`940ad490`) and 0.7.0 (`9d29fc0c`) ran in turn, three times each, with [the command and the kind of machine used for 0.6.0](cost-of-0.6.0.md#freight).
The runs are in order of the time that the machine's cores waited for the host's.

| Build | Waited for the host, s | `ack` p50, p99 and p99.9, ms | `fresh` p50, p99 and p99.9, ms | Worst hot commit, ms | Cores, all nodes |
| --- | --- | --- | --- | --- | --- |
| 0.3.0 | 3.1 | 3.3, 10.2, 23.3 | 4.3, 14.4, 78.0 | 137 | 11.1 |
| 0.7.0 | 3.9 | 3.5, 10.4, 21.8 | 4.7, 14.2, 59.7 | 163 | 11.4 |
| 0.3.0 | 10.3 | 3.3, 10.3, 18.7 | 4.4, 14.8, 50.5 | 146 | 11.3 |
| 0.7.0 | 16.2 | 3.6, 11.3, 25.8 | 4.9, 15.1, 62.4 | 149 | 11.5 |
| 0.3.0 | 18.5 | 3.4, 10.9, 30.6 | 4.6, 15.3, 75.3 | 155 | 11.9 |
| 0.7.0 | 27.1 | 3.9, 13.1, 30.4 | 5.3, 18.9, 99.6 | 157 | 11.6 |

Every run kept up 30,000 commits a second. No run had a violation or lost a console. The worst run was one of 0.7.0, which also waited longest for the host.
Freight has no Cypher writes, no claims and no large commits, so what the fixes to those cost is not measured.
