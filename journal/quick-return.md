# A node's quick return

## The problem

At 200M edges a killed voter [was ready after 44 s](figures-with-churn.md#200m-edges), and a restored cluster after 84 to 107 s. At 20M edges, a node that [restarted beside three busy ones](month-of-failures.md) needed 53 to 62 s.

## Loading

The loader's threads took one lock to claim and allocate each cell. That was 25 ns a cell, so 3 s at 200M edges however many cores there were. Indexing began only after the last cell, and read every record again.
The steps also had to end in order, so one thread that lost its core stopped all others.

Now a thread claims cells by compare-and-set, reserves a batch's blocks as runs, and indexes each record as it stores it.
