# Most tests of views ran with row views off

## Who found it
The reviewer of 0.11.1's tests, a model. The developers had noted that some tests of work failed with row views on.

## How it showed
`new Planner(limits)` turned row views off, and 38 test files used it. Nodes have them on.

## Cause
Row views came after those tests, and the constructor was left as it was so that they would pass.

## Fix
The constructor has a node's settings. The tests of costs that make row views run under both strategies, and the language's scenarios compare both. No row was wrong, and nine tests failed:

| Tests | Why | What changed |
| --- | --- | --- |
| `ChainTest` | A page with few rows sifted every change behind its rejected drivers, for ever | The product: those verdicts now spend the view's credit, so the operators take over |
| `ChainTest`, `RankedPathsTest`, `CalmPartsTest` | A row view wakes in vain until its credit is spent | The test has it spend the credit, fails if that never ends, and then holds it to the old limit |
| `BusyKeysTest` | A plan gives up row views after over 32 views, and the operators learn from 20 | Each strategy has its own number |
| `WorkTest`, three tests | The harness did not build the operators' indexes or review plans, as a node does, and compared the memory of two strategies | The harness |
| `FlagsTest`, `LostHistoryTest` | They are about the operators | They name that strategy. Row views are checked beside it |

## Test
The classes above, and each other that takes a `Strategy`.

## Cost
The tests of `view` take about a minute more on one core.
