# A newcomer's second application

A model that had seen none of the code built a museum catalogue from the manual and the release archive of 0.11.1. It read the source only once the application worked.

## What it built

Three voters ran with tokens and TLS. Two museums were imported from CSV, with 100,000 and 500 artefacts. Policies tested the museum and the user's departments, and there were four constraints, six named queries and three guarded named writes.
A React page showed totals, rooms, notes and a searchable long list in one group, with an optimistic rename. A Python back end signed tokens of 20 s, wrote for users, read all artefacts in pages and followed the change feed.
The browser was told to ignore certificate errors. The other clients checked the certificate.

| Check | Result |
| --- | --- |
| Eight wrong names, parameters and columns | `tsc` rejected each |
| One museum reads, renames or moves the other's artefact, or uses its room | no rows, or `guard_failed` |
| A bulk update zeroes 100,000 values, and is undone | the total came back, and so did a row's value beside its later edit. The update took 7 s and the undo 27 s |
| The leader is killed while three pages are open, and two of them and Python write | 784 writes were acknowledged, and the graph and the feed had each once. Python's slowest took 0.64 s. A second run agreed |
| The panels agree at every change of the page | they did, in about 5,000 changes a run |

All times are from four cores of a crowded machine.

## Stumbles

| Stumble | What was mended |
| --- | --- |
| `abreast query --file` dropped the body's `as`, so a check of what one user sees counted both museums' 100,500 rows, where HTTP counted 50,000. It dropped `page` too | The commands refuse both fields, and name `POST /v1/query`. Honouring `as` needs a new call in the Java client |
| A commit with `acting_for` changed one museum's artefact for the other's user, and `$auth.sub` was the back end. That is by design, but the manual didn't say so | The security page says it, and how to write under a user's policies |
| Against a TLS node, commands said "header parser received no bytes" or "PKIX path building failed" | A second line names `https://` or `--ca-cert` |
| The manual had no way to make a certificate for development | It has the command |
| The header `artefact_id,room_id` was refused when the rooms came from an earlier import | The page says which headers work then |
| A connection's `cause` stays after it has reconnected | The page calls it the cause of the last failure |
| The Python page didn't say that `token` may be a function | It does |

## Still slow: a sorted search under teams from a pattern

This is the first page of `search(a.title, $typed) ... ORDER BY title, id LIMIT 50`, where a tenth of 100,000 rows match, as `abreast views` reports it:

| Policy | Work | Bytes |
| --- | --- | --- |
| `this.museum = $auth.museum` | 9,777 | 3,609 |
| `this.dept IN $auth.depts` | 10,330 | 3,702 |
| `this.dept IN [(:Staff {id: $auth.sub})-[:MEMBER_OF]->(d:Dept) \| d.id]` | 828,565 | 4,044,592 |

With the third and a test of the museum, a page of a common word took 0.6 to 1.6 s, and up to 13 MB. The manual offered these forms as equals, and now advises a claim for a large list.

Both forms begin with the same seek in the teams' indexes, and a word whose matches come early costs about 1,400 under either. After a walk of thousands of rows, the view plans again with the fan-out that it has met.
The seek then looks dearer than a scan of the label, though under a pattern that scan has to keep every vertex until the policy has passed. `MoveOrder` doesn't count that cost.

The button for more rows also seemed to take 2 s under any policy. That was mostly the browser driver's click. Timed inside the page, with teams in a claim, it took 0.1 to 0.7 s.
