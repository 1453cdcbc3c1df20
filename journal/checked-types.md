# Checked types, and edits across a group

`tsc --strict` accepted an unknown query, a misspelt parameter and an invented column. An optimistic edit reached only the component that made it.

## Types

| Option | Why not, or why |
| --- | --- |
| Generate a module with a function for each name | A second way to make every call, and generated code that runs |
| A type parameter on the client | It doesn't reach hooks, which get their client from a context |
| **A declaration file that fills two global interfaces** | Existing calls become checked, and without the file they are as before. A program can check the names of only one cluster |

The interfaces are global because the package's entry is JavaScript, whose JSDoc can export only aliases, and an alias can't be extended.
Inferring a group's type switches off the check for excess properties, so `Exact` maps unknown parameters to `never`.
Columns are all `Value`: a property has no type that a definition could know.

## Edits

Edits now live beside the provider's group, and each says which members it is for. `useQuery`, `usePages` and `useGroup` apply the same list, and only the components that an edit concerns render.
A paused component keeps the edits that the group has dropped, since its rows are older. `unchanged` digests the rows without their edits, since the cluster never had the edited ones.

With 6 definitions, `define --types` took 0.9 s and `tsc` 0.6 s for a test file. With 5,006 they took 2.0 s and 1.9 s. Those are single runs.
