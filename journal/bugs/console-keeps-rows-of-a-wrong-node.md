# A console kept the rows of a node whose history was not the cluster's

## Who found it

The tester who followed up earlier leads, a model.

## How it showed

A node that differed pushed a revision and was then set aside. The client resumed elsewhere, got a delta on the right revision of that number, and showed a load that didn't exist, marked live. A feed went on with no error.

## Cause

A resume took a revision's number for its identity.

## Fix

History keeps each revision's digest. Pushes and a feed's revisions carry a `mark` made from it, and both clients send it back when they resume. With another mark a group gets a snapshot, and a feed ends with `bad_request`. A feed's place holds the mark too.

The mark is 48 bits of the SHA-256 of the digest. The digest itself is easy to invert, so two of them would have told a console about another tenant's commit. The revision's time was rejected as a mark, since a follower that decides one commit differently has the same times.

## Test

`ResumeTest.onlyANodeWithTheSameHistoryTakesTheRevisionForItsOwn`, `DataTest.theChangeFeedGivesEveryRevisionAndResumesOnAnotherNode`, and two protocol cases.

## Cost

About 23 bytes in each push and each revision of a feed, 8 bytes of history for each revision, and one SHA-256 for each batch that is pushed or revision that is fed. Speed was not measured. No stored format changed. A client that sends no mark, and a feed that has not yet had a revision, resume by number as before.
