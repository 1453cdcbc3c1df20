# A join was refused at a revision older than its index

## Who found it
The second tester of the live engine, a model.

## How it showed
A read `at` the revision before the newest got `too_expensive` every time, and took milliseconds at the newest.

## Cause
An index answers only from the revision at which it was built.

## Fix
As in [idle-index-ends-group.md](idle-index-ends-group.md). Only the table helps here, so a join over a label whose table doesn't fit is still refused at such a revision. [A join by a range](range-join-before-the-index.md) got its table later.

## Test
Those of that fix.

## Cost
That of that fix.
