# Commits that read a long value held up all others

## Who found it
The script of an earlier bug, before the release.

## How it showed
3,000 small commits each asked for the size of a text of 15 MB. They and a bystander's commits got `unknown_outcome` after 10 s, where 0.8.0 refuses them as `overloaded`.

## Cause
A thread had come to keep 16 copies of vertices, of which only one may have a large buffer. Each lookup by id uses another copy, so each run dropped that buffer and allocated 15 MB again,
only to find that it could not pay for the value.

## Fix
The next copy inherits the buffer. A text is also weighed by the length at its start, with no copy.

## Test
`CostTest.aThreadCopiesTheLongListsOfAllVerticesToOnePlace` and `aCommitThatCannotUseALongTextDoesNotCopyIt`.
