# One group for a React page

The problem: each `useGroup` was a group of its own, so two panels written as two components could show two revisions.

A provider now keeps one group, and one immutable snapshot that every hook reads through `useSyncExternalStore`. A hook with no
provider gets a private one, so there is one mechanism.

- **Changing the group.** Opening a new group at each mount would send every member again. A modify sends only what changed,
  in one revision. All mounts of one render make one modify, and only one is under way at a time.
- **A refused query.** A node refuses a modify whole. One modify for each member would cost a list of 1,000 rows 1,000 round
  trips, and reading the member's name from the message would tie the client to its wording. So a refused change is halved until
  the member stands alone, which costs nothing while no query is faulty.
- **New parameters.** Keeping the component's last state is the obvious way, but it would stand at an old revision while its
  neighbours move on. The old member stays in the group until the modify that brings the new one, so the component reads its old
  rows from the current snapshot. Only a paused component stands at another revision.
- **The cost.** Every hook renders again at each push, because its revision has changed. Unchanged rows keep their identity, so
  memoized children don't.
