# A waiting tab ended its own user's upload

## Who found it
The tester of a fix, a model.

## How it showed
Two tabs of one user each sent 1.5 MB over a slow link, while another client sent prompt requests of 1 MB. The first tab was closed while it was still sending.

## Cause
Whenever the other client held the last share for a moment, the waiting tab found the memory full, and so closed every connection that had held its part for 10 s. It could not have had that share anyway.

## Fix
A subject that already holds a share closes only connections that have stalled, whoever's they are. Once it holds none, it is treated like any other client.

## Test
`MessageMemoryTest.aSubjectThatWaitsForItsOwnUploadDoesNotEndItWhenOthersFillTheRest`.

## Cost
A subject's second upload may wait for its first, where it would have displaced another's slow one. A third client that finds no room still closes slow uploads: see [slow-uploads-end-each-other](slow-uploads-end-each-other.md).
