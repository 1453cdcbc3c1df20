# Filtering a hub's rows by their parents

## The problem

With its policies, the help desk did not fit the rig: opening took 8 to 9 cores, and views took twice the memory. With `--sees-all`, which applies no policy, opening took 8 cores too.
We guessed that claims made texts or plans differ for each console, so that a cache thrashed. **That was wrong.** In profiles, planning was about a tenth of that time, and half of it went to one kind of panel.

`customer_history` shows a customer's newest tickets in the queues that the user may see. The permission is two steps away from the row: from the ticket to its queue, and from there to the user.

- **Under a policy,** a ticket may not be ranked until it has passed. So each view kept every ticket of its customer, of which the largest has about 80,000, while they waited for a join on the queue.
- **With `--sees-all`,** a changed panel keeps its user and takes another console's customer, who mostly belongs to another tenant. No ticket passes, so the ranking never gets a bound, and the view again keeps them all.
  The plain run borrows the user too, so it never met this. A real user who sees few of a customer's tickets does.

## The options

| Option | Verdict |
| --- | --- |
| Rank before the policy | No. The work would tell when a hidden ticket was made |
| One shared part for each customer, with a ranking for each queue | No. Its work depends on hidden values, and its views are charged for it |
| A shared part for each customer and queue | Not built. Each part would still keep all its tickets, and a foreign customer shares nothing |
| **Read the edge to the parent as a property of the row** | Built |

The plan first lists the ids of the few parents that the subquery accepts. The hop out of the hub then tests each row's *foreign key* against that list, before anything else.
From there on it is the case that was already cheap, `this.team IN $auth.teams`: sieves hold back the changes of other rows, copies of hubs have a column for the key, and the ranking drops rows at the hop.
A new relay reports an edge that comes or goes as a write to that property. A row with several parents has a value that every region takes in, and the test then goes through its edges or through the list, whichever is shorter, so it is exact.

A plan with a barrier gets the filter if its hop typically finds 64 rows. Any other gets it only as a variant, once its view has walked over 256 rows of one hub. The filter ends a chain, which costs memory where most rows pass, and this way no view that was cheap changes its plan.

Each row that comes to the hop keeps the list, so a plan that expects over 100 such rows, or over 100 parents, gets no filter.

## What it gains

We replayed one of four nodes on one thread: 20M edges, 10,000 consoles with names and claims, and then 16 s of 30,000 commits, 1,000 changed panels and 100 new consoles a second.
Times are that thread's CPU, from a cold start, on a crowded machine. Two runs of the same work differed by up to 15%. Memory and advances repeat.

| Help desk | Opening, s | Views, MiB | After churn | Churn, cores | Upkeep, cores | Advances a commit |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| no policies, before | 37 | 424 | 748 | 0.66 | 1.30 | 1.03 |
| policies, before | 98 | 1,765 | 1,933 | 1.73 | 1.72 | 1.26 |
| policies, after | 66 | 621 | 954 | 0.80 | 1.38 | 1.00 |
| `--sees-all`, before | 32, 31 | 427 | 779 | 1.10, 0.98 | 1.49, 1.29 | 1.03 |
| `--sees-all`, after | 36 | 426 | 748 | 0.82 | 1.51 | 1.02 |

A last pair ran on the finished code, with other changes that add 27 MiB to each, while tests shared the cores and applying took a third longer. With policies it gave 75 s, 648 MiB and 1.10 cores of churn, and with `--sees-all` 38 s, 453 MiB and 1.01.
**So views under policies still take 1.4 times the memory when they open, and 1.3 times after churn.**

The second workload is an issue tracker that we wrote for this: a million issues with labels, which a user sees through the projects that they are a member of. Each of 200 consoles shows a label's newest open issues, at 3,000 commits a second.

| Issue tracker | Opening, s | Views, MiB | Churn, cores | Upkeep, cores | Advances a commit |
| --- | ---: | ---: | ---: | ---: | ---: |
| before | 17.2 | 343 | 1.17 | 0.31 | 0.73 |
| after | 2.1 | 1, and 25 after churn | 0.08 | 0.05 | 0.04 |

The control room's `load_board` has the same form, but its depots have too few loads, so its plan stays.

One real node with the full help desk, 10,000 consoles under policies, a quarter of the commits and its share of the churn took 6.4 cores before and 2.5 after, with no violation. The second build had other changes too, and a node with no policies took 3.4 before.

## What failed

We then gave the filter to every row's own policy, even where no barrier stands, and had row views give way to it. `customer_history` and `account_tickets` together fell from 149 to 132 MiB, which is 3% of the whole, and the issue tracker stayed at 14. So it is only in `88e1ef8f`.

## How it is checked

`ParentFilterTest` compares views and reads with the oracle while tickets gain, lose and swap queues, and compares work and wakes across hidden values. We planted eight faults.
It caught five at once. The others were a key that ignored the parent's label, a copy of a hub that was older than the key, and a hop that was not sealed. The first two got cases of their own, and the third shows when the test runs shrunk, as it now does.

## What is left

- The filter needs one subquery that goes through one edge. A policy under `OR` gets none, nor does one that takes the same type of edge twice, as "my teammates" does. Only a ranking by the row's own vertex uses it.
- A plan that goes on from a shared part gets no filter, since it knows nothing of which conditions can fail.
- A sealed hop still reads all the visible rows of its hub when it starts, since it may not take them in order.
- Under policies, opening takes 1.8 times as long as without. A saved filter keeps a barrier even where all its policies are implied, so it gets no narrowed row view, and its operators are planned: 50 s against 22 for those panels alone.
- Without policies we found no large piece. Of the churn, following the changes of hubs takes 11%, parsing and rewriting 8%, and no other step more than 6%. Routing through boxes is 28% of the upkeep, as [before](narrowed-row-views.md#what-is-left).
