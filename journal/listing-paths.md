# Listing paths with no bound

Published queries go from a reply up to its post with `*0..`, and were refused unless only the ends mattered. So were quantified patterns outside a search, and `size()` of a pattern.

| Option | Verdict |
| --- | --- |
| Write the chain out to 32 edges, and fail on a 33rd | not built. It needs a second walk to notice a longer path whose end doesn't match yet, and 33 lookups in every view |
| Ask the search for its first 2<sup>63</sup> shortest paths | not built. Each further path sweeps the graph again, which is quadratic on a tree |
| **A search that lists trails depth first** | built. It reuses the search's tests of steps, watches and pauses |

A test holds a tree of 4,000 to under four steps for each edge of each path. Any change to what it read runs the search again, so a large tree that changes often should still get a bound.

A quantified step becomes `all()` over the chain's edges or vertices, which the planner already pushes into each step. A condition on two parts of a step goes by the edge's ends, and so needs a direction.
Patterns of several edges are still refused, now by name. The compatibility kit expects `size()` of a pattern to fail, and we depart from it in eight scenarios, since older Neo4j examples use that form.
