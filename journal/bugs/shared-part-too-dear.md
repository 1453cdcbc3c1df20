# A shared part that was too expensive ended cheap views

## Who found it
A fixer of the views, a model, by reading the code.

## How it showed
`MATCH (i:Item) WITH DISTINCT i WHERE i.price = $price RETURN i.note` was refused as a group, and answered as a read.

## Cause
The shared part read the note of every item and passed a view's memory. Its failure went to all views that used it.

## Fix
Those views start over with the plan that shares nothing. If all did so at once, one runaway part would become thousands of runaway views. So `Fallback` sends one ahead, lets the rest go once one has a result, and ends them all after three failures. [One cheap view](one-cheap-view-frees-a-runaway-part.md) later showed that the rest must go a few at a time.

## Test
Three tests of `SharingTest`: `viewsWhosePartIsTooLargeDoWithoutIt`, `onlyAFewOfThemTryIfTheyAreTooLargeToo` and `viewsLoseTheirPartAtAnyMoment`.

## Cost
Groups whose part has really run away end later, after up to six more evaluations. A cheap view still ends if the three before it are too expensive. A view that has lost a part never shares again.
On a busy machine, 300 groups with a runaway part ended after 25 s, and after 7 s on 0.5.0, in one run each.
