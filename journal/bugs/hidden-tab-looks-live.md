# A hidden tab looked live on a frozen node

## Who found it
The tester of the client libraries, a model.

## How it showed
In a tab that had been hidden for five minutes, a state stayed live for 109 s after its node froze.

## Cause
Each timer of the watchdog was set from the one before, and Chromium wakes such a chain once a minute in a hidden tab. The watchdog took the late timer for a busy page, and waited for another.

## Fix
In a hidden page, `timers.js` sets each timer again from a `MessageChannel`'s message, which ends the chain. The watchdog, the lookout and the renewal of tokens use it. The plain timer is set first, so a program's tests with fake timers work as before. Setting the watchdog from the node's messages would not have been enough, since none come while the client looks for another node.

## Test
`InstalledTest.aHiddenTabTurnsStaleWhileTheBrowserThrottlesItsTimers`. It counts the wake-ups of a throttled chain, and not seconds.

## Cost
A hidden page makes one short-lived channel for each such timer. Chromium still wakes it only once a second.
