# A read expanded all its members before it was charged

## Who found it
The tester of staying up, a model.

## How it showed
A read of 1,000 members with 100,000 equal rows each killed a node with a heap of 512 MiB.

## Cause
Equal rows are stored once, and counted so. All members were then copied to lists before the first byte was encoded.

## Fix
A member's rows are copied only while the encoder goes through them. The encoder stops at the limit of a message.

## Test
`MemoryTest.equalRowsAreNotCopiedUntilTheyAreRead`.

## Cost
Not measured.
