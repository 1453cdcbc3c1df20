# A React test took the client's probe for a request of its group

## Who found it
CI, which refused a release over it.

## How it showed
`a group that starts over first takes back what it showed` saw an `unsubscribe` after its `modify`. It failed for 47 of 500 seeds of `Math.random`, and had passed in three local runs of CI.

## Cause
The product was right. Once 2,048 bytes have come with no sign that the link is prompt, the client times it by ending a group that does not exist. The random waits between retries decided how many refusals the test sent, and so whether that probe fell into the step whose requests it listed. The test's node neither knew probes nor answered them. Only `cases.test.js` seeded `Math.random`.

## Fix
The test's node answers a probe as a real one does, and lists only what groups sent. An `unsubscribe` of any id that was ever subscribed still counts. All JavaScript tests now draw from one seed, so a run of CI repeats exactly, and `scripts/fresh-seeds` draws others.

## Test
Before the change, 500 seeds of each test in `react`, `watch` and `pages` showed this test and no other. After it, the test passed 2,000 seeds.

## Cost
None.
