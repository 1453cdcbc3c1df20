# Several labels: hidden properties, and plans that know where to look

## The problem

The store, the indexes and the routing of changes all rest on a vertex having one label that never changes. A hop tests
its far end's label once and never watches it, and an id is looked up under one label. Graphs from Neo4j often have
several, and most graphs must not pay for that.

## Options

| Option | Outcome |
| --- | --- |
| Make every label a membership in the store | Not built. Each hop would have to watch its far ends' labels, and each write touch all of a vertex's labels and their indexes. |
| Match any label that is somewhere a second one by scanning all vertices | Not built. One vertex with a second label would turn every look-up by that label and an id into a scan. |
| Store a second label as a hidden property, named after both labels | Chosen. |

As a property, a label gets history, undo, checkpoints, an index and watches for nothing. Since its name also has the
vertex's first label, the dictionary of names says which first labels carry which others. A plan then seeks under each
carrier and tests the label as a condition. With no carriers it is the plan that it always was.

The price is that this knowledge decides whether a plan is right, where statistics only decide how fast it is. A plan
records what it assumed, and a view checks that at each advance. A view that nothing touches is found by the coordinator,
which looks through all views whenever a new pair of labels appears.

## Left as it is

A search under several carriers ends in a visit to each vertex found, which costs a watch on each. Ranges of a property
are not indexed under a second label.
