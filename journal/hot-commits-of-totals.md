# What makes hot commits slow on new applications

Hot commits took 540 to 1,900 ms on applications that we had not seen. We wrote two more, with totals and rankings that many consoles share, and timed each panel's hot commit by itself on one thread.
**We found the kinds of cost below, and have fixed none.** The figures are from single runs with up to 1,000 consoles on a busy machine, where times varied twofold.

To serve 6,000 groups in 200 ms on two spare cores, a group may cost about 60 µs, with its push.

| Application, and its hot commit | Panel | µs for each console reached | Cause |
| --- | --- | ---: | --- |
| fantasy football: a player whom most teams have scores | a team's total, or the best players with one's own marked | 25 to 45 | none |
| | a league's table, mean or most picked players | 70 to 550 | most rows of each league's shared part change, and with two consoles a league little is shared |
| | one's rank in the league | 500 to 1,400 | one's own total changes, and is joined with all rows of the part again. Five in six are in vain, and a third of the time is searches for leeway |
| a chain of shops: a region's tax and target change | regions by their totals; shops or clerks of the region, ranked | 20 to 130 | none, or that all the shown rows change |
| | a shop's stock with tax | 420 | each of 300 products is multiplied again. Taking the tax out of the sum would change its last bits |
| | the 15 scarcest products, with tax | 1,100 to 1,400 | the tax is in the ranked lookup's input row, so all 300 edges are walked twice |
| | one's rank, beside the region's name and target | 320 to 550 | those are keys of a count over 500 shops. The rule that reads such keys late wants 64 rows, and we reckon that it guesses 31 for a typical region |

Two more panels of the shops were not shared at all, and took 80 to 90 ms each to open: a region's table with a column `o = s` that marks one's own shop, and one's share of the region's total.

## What is common to them

A hub's property that travels with every row is the dear kind. The work follows the rows that it passes, at 1 to 2 µs each, and not the rows that are shown. The help desk's renamed status is the same kind.
On [one node of the rig](crowded-cores.md#how-we-measured), with row views and four busy cores, that took 264 and 507 ms for 2,250 groups.

| Option | Verdict |
| --- | --- |
| Read such a property after the `LIMIT` | Not valid as a rewrite. Columns break ties, so the ranking may need it |
| Read it after the ranked lookup, which lets about twice the page through | Not built. It needs the planner to order reads by how many rows carry them, and the screen to know that the later arithmetic can't fail |
| Lower the threshold for late keys, or guess by the hubs that consoles reach | Not built. It changes many plans, and we had one panel to show for it |
