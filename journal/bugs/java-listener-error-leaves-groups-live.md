# One listener's Error left a Java client's other groups live

## Who found it

The tester of the libraries, a model.

## How it showed

A listener threw an `AssertionError` when it was told that it was stale. Another group was still live 8 s into the outage, and its next modify hung.

## Cause

`Session.tell` caught only `RuntimeException`, so the loop that marks the groups stopped half way.

## Fix

It catches `Throwable`. So does the call of a feed's handler, which other JVM languages can leave by a checked exception.

## Test

The protocol case "a listener that throws does not keep another group live".

## Cost

None expected, and not measured. No format changed.
