# A stored long list with two keys could lose a row

## Who found it
It was left open when [`define` began to refuse such lists](renamed-ends-hide-two-page-keys.md).

## How it showed
A named list that 0.10.0 or 0.11.0 had stored gave `sortsAfter` one key for `$after` and another for `$until`. If it was too costly to watch uncut, a row could be in no page.

## Cause
Only `define` judged a list. Judging stored ones would also have refused sound lists that the check could not prove.

## Fix
A node refuses such a name when it is used, with `bad_query` and the remedy. The check now proves the sound forms that we knew of: a key with a subquery or a loop, and a union whose branches each have one key.

## Test
`CallerTest.aStoredLongListIsServedOnlyIfItHasOneKey`.

## Cost
A stored query that has `$after`, `$until` and `$limit`, and two keys, must be defined again even if it is no long list.
