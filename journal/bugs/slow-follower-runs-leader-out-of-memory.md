# A slow link to a follower ran the leader out of memory

## Who found it

The tester of durability and consensus in 0.9.0, a model.

## How it showed

A follower's clients sent 500 statements a second that returned 15 kB each, and its link from the leader slowed to 1 Mbit/s. A leader with 256 MiB exited after 36 s.

## Cause

Outcomes were sent with no account. The only bound was a fixed 256 MiB for each link.

## Fix

A link now tells a sender when a message has left it. `Child` counts its unsent outcomes, and refuses its node's commits as `overloaded` past a 128th of the heap. What a commit returns is not known when it is let in, so `Downstream` also closes the link with the most once all together pass an eighth. That needs no new message, so it works with children of any release.

Two more bounds were counts times sizes. Each of up to 14 replicas could have 8 MiB of blocks in its link, and now has at most a 128th of the heap. One message could hold the outcomes of 3,000 statements, so a batch and a flight now end at 256 commits.

## Test

`LinkRoomTest.aChildsCommitsAreRefusedWhileItsOutcomesPileUp`, `aLinkIsClosedIfCommitsThatWereLetInReturnTooMuch` and `blocksWaitInTheRingUntilALinkHasRoom` were seen to fail first.

## Cost

Each message of blocks, commits or outcomes costs the feed's thread one more task. That was not measured.
