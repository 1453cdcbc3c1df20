# A small sample of edges chose a dear plan

## What happened
With one seed of the arena workload, under 5,000 of 40,000 consoles got a first snapshot in 30 s, on 0.9.3 too. With another seed all connected in 17 s.
One panel asks for the offers of some goods by players in a small area. Its plan started from the goods, and took up to 270,000 steps for each view.

## Cause
The planner samples edges at 256 vertices of each label. A fifth of the players have offers, so it had about 50 values, and took the goods to be far rarer than they are.

## Fix
It draws more vertices, up to 4,096, until it has 256 values. `EdgeSeekChoiceTest` has a common value and a rare one.

We also let a view report a long walk over such edges, as it does for vertices. That changed nothing in our test, since a view takes a plan that needs another index only after four million steps, so we took it out.
An area is still taken to hold a hundredth of its label, as one range is.
