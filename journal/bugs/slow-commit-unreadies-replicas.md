# One slow commit made every replica unready

## Who found it
The tester of the cluster under faults, a model.

## How it showed
A stage that took the leader 9 s left all replicas unready together for 5 to 7 s.

## Cause
Lag was excused only while the leader was busy. A replica gets the block when the leader has finished, and then takes as long again.

## Fix
A node that was keeping up when the leader became busy stays excused until it has caught up, as long as it hears from the leader (`LagExcuse`). The
excuse lasts for at most three times the leader's own time and 3 s, and never for over a minute.

## Test
`LagExcuseTest`.

## Cost
A replica that hangs just after a slow commit is reported as unready up to a minute later.
