# Hidden pages

A tab that nobody sees cost a node as much as any other. The JavaScript client now asks for its groups again with an `every_ms` of 5 s, once the page has been hidden for 10 s, and again without when it is shown.

A request that changes the gap of a running group would save a resume, and a console's snapshot. We didn't build it: resuming works with every release of the nodes, finds the views still there,
and marks the rows as stale until they have caught up. Pausing the groups would save more, but a hidden page could then show no count in its title. What this saves on a node was not measured.
