# A failover needed the name service

## Who found it
The tester of what the code assumes of its libraries, a model.

## How it showed
With look-ups failing, only the new leader was ready after a failover.

## Cause
An answer was kept for a second, with no fallback.

## Fix
The JVM falls back on the last answer, for up to a week. Each node looks up every voter once a minute, so that it has one.

## Test
`NameServiceTest`.

## Cost
One look-up a minute for each voter. A name that was deleted is still dialled at its last address.
