# A node that restarted no longer showed a replica that had died

## Who found it
It is what remained of [a find](pages-hide-a-loss-and-an-outage.md) by the tester of the two web pages, a model.

## How it showed
A replica died, and then the voter restarted. Its status and its page showed a whole cluster.

## Cause
The node knew of the replicas only in memory.

## Fix
It notes them in `replicas.json` in its data folder, with the cluster's id and the hour when each was last heard of. The file is written when that changes, and never
flushed. One that is damaged, unreadable or of another cluster counts as empty.

## Test
`LostReplicasTest`, and `NodePageTest.aReplicaThatDiedIsStillShownAfterARestart` in a browser.

## Cost
A small write each hour, and when a replica joins. A node that has just started shows the replicas as down until it hears of them. A lost one is shown for 24 to 25 hours.
