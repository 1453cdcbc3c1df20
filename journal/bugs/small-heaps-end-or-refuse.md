# Three bugs of nodes with small heaps

These are open.

## Who found it
A tester of the changes to apply and to memory, a model. It read the causes from the code, and took no heap dump.

## How it showed
- Twelve queries of 76 KB at once ended a node of 256 MiB, as in 0.11.1. Alone, each gets `too_large`.
- So did 10,000 open resends of a commit that had returned 1.5 MB, as in 0.11.1.
- An idle node of 256 MiB refused a push of 32 MB that 0.11.1 had sent. That is a cost of counting pushes.

## Cause
Nothing counts a parse tree, which takes up to 40 MB for each thread that parses. `RetryTable.recall` limits the results of one log entry, but not those that wait to be sent.
`Subscription.pushIfRoom` charges twice a push, and the room that is assured covers only one largest result.

## Fixes to try
Long texts could take turns at parsing, but the applying thread must not queue behind readers. Results could be counted from apply until they are sent. A push could be charged only for its copy.

## Test
The scripts `long-queries-end-a-small-node.js`, `resent-long-results-end-a-small-node.js` and `small-node-refuses-a-large-push.js` of the known issues.

`SmallHeapTest` at first allowed only a snapshot or `overloaded` for a push of 48 MB, and failed once. Twice that size is over the 85 MiB of its node, so a console whose JSON finds room rightly gets `too_large`. The test now allows that refusal, with its message.
