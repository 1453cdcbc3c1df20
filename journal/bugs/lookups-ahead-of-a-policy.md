# Three lookups touched hidden values ahead of a policy

No release had policies. The first fault let a console's own query end in `too_expensive` exactly if a hidden price was above its guess, on a real node. The other two were seen as differences in work.

| Cause | Fix |
| --- | --- |
| A chain of one length stayed readable by its lookups, so a ranking computed its key before a policy with a subquery had run | The chain's elements are read again once they have passed |
| A ranking tested an edge before the label of its far end, which may be what hides the edge | Under a policy, the label goes first |
| A hub's copy held far ends of every label, so the size of a selection told how many hidden ones had a value | It holds only the label that is asked for |

Running 7,525 random queries on two graphs whose hidden values differ gave five differences in work, which led to these. After the fixes, 10,535 gave none.
`HiddenValuesTest` tries each way to an element with each use of its value, and failed for each of the three.
