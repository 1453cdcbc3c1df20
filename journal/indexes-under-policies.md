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
Now the commit asks whether any vertex of the label has such a label.

The first version started each pattern from the first vertex that a filter could find. That refuses `(t:Truck)<-[:ON]-(l:Load {status: 'open'})` for a tenant with few trucks and many loads, which worked before.
So the written order stays, and such starts race against it, as they do with no policy.

One statement, by reference, in a tenant of 500,000 loads:

| Permission | Written, on 0.9.3 | As a policy | With the reference unique |
| --- | --- | --- | --- |
| a claim, a list of claims, owner or public, or a key that the user's edges give | commits | commits | commits |
| a path in `EXISTS`, or `$auth.sub IN l.readers` | commits | refused | commits |
| a path in the pattern | refused | refused | commits |

A guard holds in all of these, but in the refused cases a view decides it, which took up to 3 s on a busy machine.

## What it costs

A prefixed index costs a write about what a plain one does. On 200,000 loads, a commit that sets one property took 4 µs of CPU with no index. With a plain or a prefixed one it took 8 and 9 µs for an order,
8 and 9 for a value, and 19 and 16 for two words. That is one run on a busy machine. A node keeps both kinds if admins and consoles ask alike.

The prefix is 32 bits of a hash with a secret key, and each vertex's key is checked. If two tenants' prefixes collide, rows stay right, but one's work depends on the other's values.

The control room, the help desk and the arena, at a million edges and 2,000 consoles, had the same advances and the same memory before and after. So had the control room under its policies.

## The tests

Eight planted faults are each caught: a key that fails open, counting by pages, stale entries after a change of key, a walk shared by two rows, a key that is only part of its policy,
further labels ignored, no flat price, and a lookup by a value that is not unique. The fifth and the last got through at first, since no test had such a policy or a common value.

## What is left

- Views use no prefixed index under several keys or alternatives, and no unique key under a path.
- A key has no prefixed index of areas.
- With no policy, a large tenant's loads in the order of their customers' names still join them all. The plan would have to start from a ranked scan, which is worse for a small tenant, and a view that finds out may not ask for a new index.
