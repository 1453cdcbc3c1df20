# Times: rules that ship with the release, and thresholds that survive daylight saving

## Zone rules

Every node must give the same rows, and the JDK's rules for zones change with its patch releases.

| Option | Outcome |
| --- | --- |
| Use the JDK's rules, and compare their version between nodes | Not built. Patching one machine's JDK would take its node out of service. |
| Put the rules in the log | Not built. It needs a format and a command of its own, for a change that comes a few times a year. |
| Take the rules from a library in the release | Chosen: ThreeTen-Backport, whose classes are apart from the JDK's. `ZoneTest` pins the edition. |

So a datetime is not a `ZonedDateTime`, which would bring the JDK's rules along. It stores its offset beside its zone's
name, and reading, comparing or sending one needs no rules at all. The price is that newer rules need a new release,
and must wait behind a feature level during the upgrade. The library has IANA's full history before 1970, where the JDK
merges zones, and one scenario of the TCK sees the difference in 1818. It was skipped at first, which hid a different answer.
Matching it needs a table of the merged zones, and would give Stockholm the summer times of Berlin. So a local time from before a
zone's standard time, and before 1900, is now refused unless it has an offset.

## When does `l.due < datetime() - duration('P1M')` change?

A threshold on `timestamp()` is found by bisection, which needs the moving side never to go back. Calendars do go back:
local time at the end of daylight saving, a time of day at midnight, and the sum with a month on the 31st. In St John's
in 2010, even the date did.

| Option | Outcome |
| --- | --- |
| Bisect regardless | Wrong around each of those moments. |
| Compute again every quarter of an hour, since offsets are multiples of that | Not built. Every row would wake 96 times a day, and adding seven minutes moves the boundaries. |
| Each operation says how long it is steady, and bisection stays within the least of those spans | Chosen. |

A plain comparison with `datetime()` has no limit, one in a named zone wakes at each change of offset, and one that reads
the calendar wakes at midnight. `date()` is the same search with the value itself as the state. Any expression that
the planner doesn't recognise is computed at every revision, which is slow but right. `CalendarTest` steps random
queries through seven such moments, and compares them with the naive evaluator.

## One stored form

Seven types would have meant seven cases in the store, the index, packed rows and the wire. `CompoundType` turns each
into a short list of plain values, which all of those could already handle. That costs a tag byte for each part.
