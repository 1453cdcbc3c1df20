# An update's questions failed on a large graph

## Who found it
A tester, a model, whose part was the recent fixes to the operator's tools. No release had the bug.

## How it showed
An update that archives orders with their own items ran on 20,000 orders. On 500,000 it timed out, or was refused as if orders shared items.

## Cause
Each question about the graph was one read over a whole label. A read that got `too_expensive` counted as a bad answer, and the refusal didn't say so.

## Fix
A `Question` is an expression about one vertex. `UpdateSurvey` reads it for 10,000 vertices at a time, and for fewer if that is too expensive. A refusal reports any question that still failed.

## Test
`BulkUpdateTest.itAsksAboutMoreVerticesThanOneReadCanHold` and `aRefusalTellsOfAQuestionThatFailed`.

## Cost
Each question passes over a label before the update starts, and its pages may see different revisions.
