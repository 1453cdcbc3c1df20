# Checking three changed tests

A model that had not written these changes checked them.

| Test and commit | Verdict |
| --- | --- |
| `SlowLinkTest`, f3081a68, which waits for a newer console's snapshot | Sound, by reading. A push at the revision before the last breaks no promise, and the assertion is unchanged. Its comment was wrong: the newer group need not be cut last, but is cut no earlier than the same turn. So a race remains only if the coordinator stands still within that turn, for a client's round trip |
| `IdleTimersTest`, 9be3944e, which dropped the silences of over 900 ms | Looser than it had to be. The last silences are 900 to 920 ms, so the old assertion was wrong by a millisecond. It is back, as at least 900 ms. The count that replaced it stays, and did catch silences that we cut to 800 ms |
| `JraftOverridesTest`, 41b6a991, which takes a notice at either follower | Right for the first commit, when a link may not be open yet. But no test then required both followers to be told. The second test now waits for both links and wants both notices. It fails on a leader that we made tell only one, which the first test passes |

## The number of the answers' meaning

`SemanticsTest` compares only reads, so a fix to a live view relied on its author to raise `Roster.SEMANTICS`. A corpus of views would hold only the cases that somebody had thought of.
So each release must now have a number of its own, which that test checks. The cost is one snapshot for each console at an upgrade that changed no answer.
