# An import that went on opened a half-loaded graph

## Who found it
A tester of 0.9.2, a model, by reading. The test below then showed it on that release.

## How it showed
A user's line with a query as its guard stood within an export, and was refused. The next run opened the graph to consoles until that line had applied. If it was killed meanwhile, the graph stayed open.

## Cause
A run [takes its claim out](first-guard-sees-the-bookmark.md) before a first line whose guard could see it, along with the mark that closes the graph. A run that goes on from a refusal has a first line too.

## Fix
It leaves the mark if an earlier run may have loaded a part.

## Test
`HalfLoadedTest.anExportThatGoesOnAtAGuardStaysClosedMeanwhile`. `aFileBeforeAnExportMayAskForAnEmptyGraph` guards the other side.

## Cost
Such a guard sees the mark, as those of all later lines do.
