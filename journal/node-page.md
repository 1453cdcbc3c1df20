# The node's page, and notices of unknown names

The problem: a misspelt label is a valid query that gives no rows, and a misspelt `none` guard always holds. A newcomer also had no way to see
which names exist, short of a query that reads the whole graph. Only the chosen options below were built.

- **Where notices travel.** Putting them in `result` and `snapshot` would reach every client, but it adds work to each of 40,000 subscriptions,
  tells a console which names exist, and goes out of date in a group that lasts. So they have a route of their own, which needs the role `read`.
  It costs the commands one more request, made beside the query. A commit waits for it, since afterwards the commit may have removed the name.
- **Which names count.** The checked tree gives labels and types directly. A name after a dot may be a field of a map, a time or a point, so it counts
  only where the subject is surely a vertex or an edge. That misses some slips, such as `nodes(p)[0].nmae`, and raises no false alarm.
- **Which properties a label has.** The store numbers property names, but doesn't count them by label, and doing so would cost every commit. So
  the page samples, for a bounded number of steps. On the demo's graph of 8,000 vertices that took 17 to 40 ms, on a busy machine. A notice says "no Truck
  has" only if every truck was read. The first version gave all labels one budget, which a wide label could use up before the others were read.
- **The nearest name.** It is the least Damerau-Levenshtein distance, ignoring case. On the demo's trucks that offered `lat` for `plat`, so a tie now
  goes to the name with the same initial.
- **No privileges.** The page's files are static, and it uses the shipped client and the public routes with the visitor's token. So the table of roles
  and routes is all that there is to check.

In the demo, loads moved from under the pointer. Freezing the desk while the pointer was on a button did nothing for a finger, or for a pointer on its
way. Now a load keeps its row, and the row of one that has gone stands vacant for 3 s.
