# Switches that are off by default

No optimisation is behind a switch. The switches each trade away something that a user may count on,
and a comment beside each says what. These have no other entry, and none of their gains was measured.

| Switch | Why it isn't the default |
| --- | --- |
| `--allow-plaintext` | Plain text was once allowed off loopback with a warning ([the client port](client-port.md)). Tokens then travelled in the clear unless the operator read it |
| `--accept-replay` | It overrides the only check that a replay decides commits as they were acknowledged |
| `--skip-dangling-edges`, `--skip-duplicate-nodes`, `--trim` | Each drops something that the file has, with exit 0 |
| `--overwrite-edges` | A second file of payments would [overwrite the first](bugs/later-import-merges-edges.md) |
| `--follow-hints` in the benchmark | Hints are random, so the nodes' shares would differ from run to run |
| `--skip-load` in the benchmark | A new cluster has no graph |
| `everyMs` and `every` in the clients | Rows would be shown later than they could be ([the client port](client-port.md)) |
| `-Dabreast.shrunk` | It changes hashes, so such a process shares no data with a normal one |

Options that only choose what a command does or prints, such as `--dry-run`, `--json`, `--drop` and `--replace`, have no such comment.
