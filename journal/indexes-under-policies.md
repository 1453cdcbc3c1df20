# Indexes under a policy

## The problem

A policy turned off every index but its own, because an index's work tells of the values that it finds, and a caller who fills the limit on work learns of a single step.
So in a tenant of 200,000 loads, a lookup by reference took 201,000 steps, and a write by reference was refused. Teams avoided that by writing the permission into the query,
where a commit used the shared index behind a random slack. Once policies became the only way to keep tenants apart, that way out was gone.

## The options

| Option | Verdict |
| --- | --- |
| Let a shared index go first, as PostgreSQL does for operators that can't fail | Our exact limit lets a caller bisect a hidden value. In a trial it also took 1,974 steps when a fifth of the rows were visible, and 187,000 at a hundredth |
| Keep the random slack | It hides small differences, but a common hidden value still shows, and it made the limit unpredictable |
| Test hidden rows for free | The work then has no bound. With a bound, passing it tells that many hidden rows have the value |
| **Put the policy's key first in each index** | Chosen. The index holds a tenant's entries apart, so nothing that it finds is hidden |
| **Look up a unique key at a flat price** | Chosen for commits under other policies. A value has one row at most, so the third option has a bound that no value decides |

## Views

A seek by a policy's key that is the whole policy may start from indexes with that prefix. Equal values use an index of tuples, which is the one that a `KEY` constraint on the same two properties already keeps.
Every filter becomes a set of index entries, and `Intersection`, which served only searches by words before, counts those side by side.
If all are large and the query has a `LIMIT`, the seek walks the prefixed order instead. The prototype had one way for equalities and another for words, and took 5,219 steps for a common word.

| Steps to open, for a tenant with 200,000 of 250,000 loads | Before | After |
| --- | ---: | ---: |
| One reference | 201,000 | 10 |
| One day | 201,000 | 415 |
| A rare word | 201,000 | 41 |
| The newest 50 of the tenant, with no policy | 201,000 | 406 |

These traps shaped it:

- A seek whose value fails scans the label, and leaves the error to the condition. A key is not tested again, so one that fails must lead to no vertex.
- Counting entries by pages is faster, but pages end where other tenants' entries make them. Under a prefix, entries are counted one by one.
- Samples read hidden values, and cap a value's share at a tenth. So the text alone chooses the indexes, and guesses what they keep.
- A query often repeats its policy's claim. That test went first, as a policy does, and so turned the indexes off again. Behind a key it is now an ordinary filter.

With no policy, a common value gets only the prefixed order, and the plan's estimates stay as they were. More indexes there would tax the writes of applications that never asked for them.

## Commits

A commit has 250,000 steps, so it matters more there. `PolicyShape` brings a policy into alternatives of keys, and the statement walks one stretch for each.
A commit must also allow for further labels, whose test made every policy look like more than a key. The prototype ignored that test, and its steps then told of rows that such a label hides.
Now the commit asks which such labels the label's vertices have, and makes each a key.

The first version started each pattern from the first vertex that a filter could find. That refuses `(t:Truck)<-[:ON]-(l:Load {status: 'open'})` for a tenant with few trucks and many loads, which worked before.
So the written order stays, and such starts race against it, as they do with no policy.

One statement, by reference, in a tenant of 500,000 loads:

| Permission | Written, on 0.9.3 | As a policy | With the reference unique |
| --- | --- | --- | --- |
| a claim, a list of claims, owner or public, `$auth.sub IN l.readers`, or a key that the user's edges give | commits | commits | commits |
| a path in `EXISTS` | commits | refused | commits |
| a path in the pattern | refused | refused | commits |

A guard holds in all of these, but in the refused cases a view decides it, which took up to 3 s on a busy machine.

## Alternatives, lists and further labels

At first a view used an index only if one key was the whole policy, and a commit used none under a list of readers, or once any row had a further label with a policy.
Now `PolicyShape` serves both. It brings a policy down to a short list of groups, and an index can group by a property, by each element of a list, or by whether a vertex has a label.
A group is *exact* if all its vertices are visible. Only there may a filter or an order pick. Any other group, such as the rows with over 256 readers, is walked whole, by id.

A view could have had one seek for each alternative, joined by a union. But a watch knows only one property, and a ranking would have to cross the branches.
So the plan keeps its one lookup, which still tests the policy, and only its first walk goes through the groups. A wrong group can then lose a row, but never show one.
The lookup's sieves stay sealed, so a view under `OR` with no common key still tests each write to its label.

These are the steps to open a view on a node, for a tenant with 500,000 of 600,000 loads. Each cell has the steps before and after.

| Policy | One reference | The newest 50 | A rare word | 100 references by `UNWIND` | A write by reference |
| --- | ---: | ---: | ---: | ---: | --- |
| Owner or public | 602,347, 7 | 602,548, 520 | 602,402, 126 | refused, 667 | commits, commits |
| Tenant, and owner or public | 869,628, 7 | 869,829, 520 | 869,683, 126 | refused, 667 | commits, commits |
| `$auth.sub IN this.readers` | 2,499,144, 12 | 2,499,546, 1,008 | 2,499,199, 241 | refused, 1,167 | refused, commits |
| Tenant, and one row with a further label | 869,628, 5 | 869,829, 403 | 869,683, 124 | refused, 468 | refused, commits |

Single keys had indexes already, and were measured only afterwards. Two tenants in a claim take 11, 626, 132 and 1,068 steps. Five teams take 39, 2,972, 166 and 1,789.

An area under a key can't use the index of boxes, whose squares are cut at a sample of all tenants' places. Each coordinate has a prefixed order instead, and the seek intersects the two stripes.

Two things went wrong on the way. With the same indexes a scan looked cheaper than a seek by the reader, though it watches the whole label, so a seek now always wins.
And a planted fault that called a further label's group exact got past the views' test on the one seed that was tried. That test's hidden rows mostly failed the first label's policy too, and now they don't.

## What it costs

A prefixed index costs a write about what a plain one does. On 200,000 loads, a commit that sets one property took 4 µs of CPU with no index. With a plain or a prefixed one it took 8 and 9 µs for an order,
8 and 9 for a value, and 19 and 16 for two words. That is one run on a busy machine. A node keeps both kinds if admins and consoles ask alike.

The prefix is 32 bits of a hash with a secret key, and each vertex's key is checked. If two tenants' prefixes collide, rows stay right, but one's work depends on the other's values.

The control room, the help desk and the arena, at a million edges and 2,000 consoles, had the same advances and the same memory before and after. So had the control room under its policies.

## The tests

Eight planted faults are each caught: a key that fails open, counting by pages, stale entries after a change of key, a walk shared by two rows, a key that is only part of its policy,
further labels ignored, no flat price, and a lookup by a value that is not unique. The fifth and the last got through at first, since no test had such a policy or a common value.

## What is left

- A policy that is a path gives no key. A view then uses no index, and a commit only a unique one. That covers inheritance down a tree, and rows that hang off a row with a tenant, unless each row stores its parent's id.
  The engine could derive a key from one edge, but every way to add or remove an edge would then have to move index entries, in the store and in the leader's pending commits.
- A key has no prefixed index for an order by distance.
- The voters' limit on indexes counts one entry for each vertex, though a list has one for each element. What those entries cost a write was not measured.
- With no policy, a large tenant's loads in the order of their customers' names still join them all. The plan would have to start from a ranked scan, which is worse for a small tenant, and a view that finds out may not ask for a new index.
