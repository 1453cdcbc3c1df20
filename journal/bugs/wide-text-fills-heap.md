# Text outside Latin-1 was counted at half its size

## Who found it

The tester of the core, a model.

## How it showed

Consoles watched 200 notes of 4,000 characters, each with one curly apostrophe. A node with a heap of 512 MiB ran out of it, at the first commits that
rewrote the notes or before it had refused any group.

## Cause

`Sizes` counted a byte for each character of a value, an id or a map's key. Java stores a whole string in two bytes a character once one is past U+00FF.
`HeapAccountTest` allowed the heap to be twice the account, partly for this very reason, and had only ASCII.

## Fix

`Sizes.ofChars` looks for such a character, and the plans of an `explain` are counted by it too. Always counting two bytes would have halved the room
for ASCII. Requests, named queries and the log's own account counted two bytes already, and the port and the change feed count encoded bytes.
`Sizes` is in `core/view`, which the log doesn't depend on, so no feature level is needed.

## Test

The scene `WIDE_TEXT` of `HeapAccountTest`, which allows the heap a fifth more than the account.

## Cost

Views of such text reach a node's and a member's limits at half the characters, and a list or map of it counts for up to twice the steps. Measuring a
string now goes through it, up to its first wide character. Speed was not measured.
