# A long HTTP answer was cut off while its client was reading

## Who found it
The tester of what the code assumes of its libraries, a model.

## How it showed
An answer of 20 MB, read at 1 Mbit/s, ended after two minutes.

## Cause
Netty's idle timer sees a write only once it has ended, and the answer is one write.

## Fix
A connection is not idle if it has fewer unsent bytes than at the last look.

## Test
`HttpConnectionTest.aLongAnswerIsCutOnlyOnceItsClientHasStoppedReading`.

## Cost
A client that stops reading may keep its connection for four minutes, in place of two.
