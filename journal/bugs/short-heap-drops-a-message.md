# A short heap made the Java client skip a message

## Who found it

The tester of the clients and connectors, a model.

## How it showed

The program's heap was full for a moment. A feed then handed over 150,466 of a revision's 160,001 changes, with a valid place, and a group kept old rows as live.

## Cause

An error while a message was decoded was only logged, and the connection went on with the next message.

## Fix

A connection notes that it is within a message, which takes no memory. If the note is still there at the next message, which comes within a second, it ends. Feeds and groups then resume from what they hold. A feed counts a revision as received only once it is queued. The JavaScript client also ends a connection on any error in a message.

## Test

`ClientTest.aRevisionIsNotHandedOverWithoutAPartThatCouldNotBeRead`. The JavaScript change has no test, since no input is known to cause such an error.

## Cost

None.
