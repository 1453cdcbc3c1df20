# A swap lost a value, depending on which statements came before it

## Who found it
A tester, a model, by reading the code before its release.

## How it showed
`SET l[n - 1].a = l[n - 1].b, l[n - 1].b = l[n - 1].a` left both properties with the value of `b`. It took a leader that had run the same
text twice before, with different numbers in the two subjects.

## Cause
Neighbouring items of a `SET` are computed together if their subjects are spelled alike. Texts that differ only in their literals share a program,
and each literal is a parameter of its own there. So the shared program had two subjects, also for a text that has one.

## Fix
A statement shares no program if the subject of an assignment has a literal or a parameter.

## Test
`InlinedValuesTest.equalLiteralsNameOneSubjectThoughEarlierTextsNamedTwo`.
