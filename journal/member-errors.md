# A bad definition is its member's error

A named query that was removed for two seconds ended the groups of all 2,000 consoles, and each screen needed a reload. A redefinition that passed the limit of work did the same.

| Option | Verdict |
| --- | --- |
| clients retry a group that has ended | Not built. The whole screen would be stale for one panel, and every console would poll. |
| the group waits, stale, for the next definition | Not built, for the first of those reasons. |
| the engine's views get a state for "no definition" | Not built. A view is shared by text, and a name belongs to a member. |
| **the member stays in its group with a constant view, and pushes its error** | Chosen. Cuts, resumes and modifies are as they were. |

Such a member is planned again with any new definition or token. One whose view ran away is tried again only once it means something else, since a new token would otherwise repeat the work.
The check that keeps old rows from passing a definition's revision does the same for an error. `NamesTest` removes, restores and breaks a definition among modifies and new claims, and checks every push.

A client asks for this in its URL. Giving it to all would have been safe, since every client knows a member's error. But a program that waits for `forbidden` to end its group would then wait for ever.
New groups and modifies get it too: at 400 new consoles a second, two seconds would otherwise leave 800 dead. So a misspelt name is now a member's error as well. A read is still refused whole.

With 600 consoles on five nodes, a name was removed by force and restored 2 s later. No console was seen stale, and all were live afterwards.

## Names in use

`define` refuses to remove a query that a group uses. Asking every node would take a thousand requests and fail for one that is down. So each node's report carries a hash of four bytes for each defined name that it serves,
and the leader's summary has their union. That is a second or two old, and lacks what nodes of earlier releases serve or pass on. Named writes and reads don't count, since they work again as soon as the name is back.
