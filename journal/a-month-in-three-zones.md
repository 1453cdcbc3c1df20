# A month in three zones

## The question

Does the whole target hold on separate machines, through [a month of failures](month-of-failures.md)? The load is the control room at 200M edges, with 40,000 consoles, 30,000 commits a second, churn, tokens, TLS and policies.
And what are the fewest machines of 8 cores, in three zones, that leave room for losing one zone?

One machine can't answer it. It has the memory for four such nodes at most, and its 24 cores have none to spare for any event. A node that is killed there also gives its cores to the others, which a lost machine does not.
The rolling upgrade, the redefinition and the surge have no figure at full size at all.

The trial starts with one machine, which writes the workload. A voter and a replica in each zone, and four machines for the load, join it when the data is nearly ready.
