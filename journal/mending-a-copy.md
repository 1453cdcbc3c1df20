# A new copy mends the old one

## The problem

`--recopy` is the remedy for most of the follower's stops, and it began by deleting every vertex of its labels. [That took the user's own data along](bugs/recopy-deletes-your-own-data.md), which the manual lets them keep beside the copy.

## The design

The copy reads its snapshot twice. The first reading notes a hash of each vertex and edge. Then it deletes the vertices, and the follower's edges with no key, that are not among those.
The second reading writes every row, and sets to null each property of an earlier copy that the row lacks.

What is the follower's follows from the old mapping, and from the facts that say which table each foreign key led to. If that table has been dropped, edges of that type to any copied label count.
A claim replaces the mapping in the job, so it also stores this *footprint*. Otherwise an interrupted attempt would make the next one forget a column that was left out.

Before the claim it refuses four cases, unless it has `--delete-own-data`: a label that it never had, more vertices than the table had rows, the user's data under a label or on a kind of edge that goes, and a new column with the name of the user's property.

These options were reasoned, and not built.

| Other ways | Why not |
| --- | --- |
| Compare each row with the graph, and write only those that differ | It reads every value from the cluster, and the comparison would have to be right for a graph that is known to be wrong |
| Save the user's data, delete all, and put it back | A copy in steps that is killed in between loses it |
| Ask PostgreSQL about each id, to hold no hashes | A long key's id is a hash, and names no row |
| Write first, and delete in the same reading | In steps, a row that is gone may hold the unique value or the room that a new one needs |
| Keep the vertices that the counts call surplus | They may as well be rows that an earlier bug has left |

## What is left

- After a table gets another key, its old vertices look like deleted rows, and the user's edges go with them. The follower prints how many vertices it has deleted.
- A copy that has no counts, such as an interrupted one, can't tell the user's vertices under its labels from deleted rows.
- In steps, two rows that have swapped a value can break a unique constraint, which must then be dropped for the copy.
