# A socketTimeout tore the stream

## Who found it

The tester of the PostgreSQL follower, a model.

## How it showed

A pause of 1.6 s within a message made the follower exit.

## Cause

With any timeout set, the driver takes a pause of one status interval for the end of a message.

## Fix

Each connection clears the timeout once it is set up. [`Sessions`](silent-stream-never-noticed.md) finds dead ones.

## Test

`FollowLinkTest.aPauseWithinAMessageIsNotItsEnd`.

## Cost

The URL's `socketTimeout` counts only while connecting.
