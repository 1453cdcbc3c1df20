# A slow answer of the token source brought the previous user back

## Who found it

The later tester of the clients and connectors, a model.

## How it showed

The source took over 10 s and was asked again. The new user's token came first, and the slow answer then replaced it.

## Cause

Both clients took answers in the order of arrival.

## Fix

Requests are numbered, and an answer to one before the latest that gave a token is dropped. Dropping every overtaken request would starve a source that always takes over 10 s.

## Test

The two protocol cases on a slow answer of the source.

## Cost

None expected, and not measured. No format changed.
