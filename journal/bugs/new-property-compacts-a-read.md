# A read was `compacted` when a commit first used a property

## Who found it

The tester of the core, a model.

## How it showed

A lookup by a property that no vertex had yet failed with `compacted`, at a revision just behind the newest.

## Cause

A lookup needs no index if the graph lacks the name. That was asked twice, each time of the dictionary as it was then, and a commit could add the name in between.

## Fix

A property's name knows the first revision that may have it, and readers look names up at their own revision.

## Test

`IndexTest.aRevisionNeedsNoIndexOnAPropertyThatCameLater`.

## Cost

None in formats. Speed was not measured.
