# A view with a permission missed a change to the edge property that it sought

## Who found it
A tester of the live engine, a model, on new seeds of `AgreementTest`.

## How it showed
A console watched `(l)-[a:ASSIGNED]->(t) WHERE a.status = $status AND l.carrier IN $auth.carriers`. A commit set an edge to that status, and the group was pushed as unchanged.
Later changes to the edge could double its row. Releases 0.8.0 and 0.9.0 have the bug.

## Cause
An edge seek watches the whole type, and its sieve compared only what the step tests and hands on. The permission held the condition back to a later step,
so the edge looked the same before and after.

## Fix
The step names the property that it seeks, and the sieve always compares it. A seek of vertices watches a key for each value, so it doesn't depend on its tests.

## Test
`AssumptionsTest.anEdgeThatIsSoughtBehindAPermissionComesAndGoes`, and seeds 700103, 700274 and 900027 of `AgreementTest`.

## Cost
Such a view now wakes for every change of that property on an edge of the type, as it already did for every new edge. Not measured.

## Wrong guesses
Our first test passed on 0.9.0. All its edges left one vertex, and the later step's watch on that vertex's edges woke the view by luck.
