# A feed that had no revision yet went on in another history

## Who found it

A model, reading the limits of earlier fixes.

## How it showed

It was found by reading. A feed that began at a bare revision, on a node that differed, went on elsewhere with no error.

## Cause

Only revisions carried marks.

## Fix

`subscribed` gives a feed the mark of its start, and both clients resume with it.

## Test

The protocol case "a feed that has had no revision resumes with the mark of its start", and `SessionTest.aFeedIsToldTheMarkOfTheRevisionAfterWhichItStarts`.

## Cost

None.
