# A ranking took ten times the candidates that it needed

## Who found it
The tester of a fix, a model.

## How it showed
The 350 cheapest of 600,000 products that one store stocks were refused with `too_expensive`, for memory. Release 0.4.0 served them.

## Cause
Since the fix of [limit-makes-too-expensive](limit-makes-too-expensive.md), a pass that brought no new row multiplied the candidates by 16. They went from 20,000 to over 300,000, where 28,000 were needed. In 0.4.0 a nearly empty ranking could overshoot in the same way.

## Fix
That leap now waits until the passes have taken an eighth of the limit of work. A ranking that passes a limit after any growth beyond doubling is evaluated again, and from then on only doubles.

## Test
`CheapQueriesTest.aRankingThatLacksFewRowsTakesFewMoreCandidates` and `aRankingThatLeapsPastItsMemoryTriesSmallerSteps`.

## Cost
A ranking that cannot be filled makes more passes, and one that is really too expensive is evaluated once more before it is refused. Not measured.
