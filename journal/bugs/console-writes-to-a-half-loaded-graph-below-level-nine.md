# Below feature level 9, a console's write applied to a half-loaded graph

## Who found it
It is what remained of closing a half-loaded graph, as its fixer, a model, noted.

## How it showed
A node that had not yet seen a load begin passed a console's write on, and it applied. This was shown in a test, and not on real processes.

## Cause
The log refuses such a write only from level 9.

## Fix
Below that level, a node gives each console's write a last, plain guard that the load's vertex is absent. Every level obeys that, and it is no part of what a retry must repeat.
Asking the leader first was rejected, since the load could begin just after the answer. A first guard would have shifted the index in each refusal that an older node reports.

## Test
`UpgradeCheckTest.aConsolesWriteThatALoadOvertakesAppliesNothing`.

## Cost
The log remembers a failed guard, so the write gets `expired`, which is final. Its own guards come first, and may refuse it on the half-loaded data.
