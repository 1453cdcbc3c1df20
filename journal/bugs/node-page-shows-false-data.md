# The node's page showed false health, rows and search results

## Who found it

The tester of the two web pages, a model.

## How it showed

- A dead replica's card vanished, and the page was all green.
- Watch in Costs replaced the parameters of the user's own queries, and turned 2.0 into 2.
- A node that hung looked well for 10 s, and then the links to the others could not be clicked.
- A search for a rare name said that nothing matches.

## Cause

The page drew only the latest summary, overwrote the parameters through plain JSON, waited for a request's timeout, and hid the note on sampling when nothing matched.

## Fix

It remembers the replicas that it has seen. It merges parameters, renames those that clash, and keeps numbers as they were written. It warns after 1.5 s without a status, and keeps the links. A search without a match says that names are sampled, and lists the unsampled properties that fit.

## Test

`NodePageTest`, in a browser: `aReplicaThatDiesIsShown`, and three new parts of `node-page.js`.

## Cost

None measured. A replica that died before the page opened, or among more replicas than a summary lists, still leaves no card: the cluster keeps no list of them. A browser without `JSON.rawJSON` still reads 2.0 as 2.
