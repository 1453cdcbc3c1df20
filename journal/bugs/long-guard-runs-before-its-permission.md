# A long guard ran before the permission that preceded it

## Who found it

The model that was fixing [too-expensive-tells-other-tenants-values](too-expensive-tells-other-tenants-values.md), while it looked for the same mistake elsewhere.

## How it showed

A named write checked its permission in one guard, and filtered the row in the next. Once the guards were too long for the log, a console that had no permission got
`too_expensive` or `guard_failed`, depending on the hidden row's values.

## Cause

The leader started the views of all guards as one group, and one member's `too_expensive` ended the group before the first guard's verdict was read.

## Fix

The group takes the guards in runs. Each run ends with a `some` or `none` guard that reads a claim, and the next is added only while all earlier guards hold.

## Test

`aLongGuardDoesNotRunBeforeThePermissionThatPrecedesItHolds` in the acceptance suite's `TenantsTest`.

## Cost

Such runs start one after another, within the same 3 s. Speed was not measured. No format changes.
