# A slow page fell ever further behind

## Who found it

The tester who built an application as a user would, a model.

## How it showed

In Chromium, a page that took 100 ms to draw was 47 s behind after 70 s, and its commit got no answer.

## Cause

The browser answers the node's pings far ahead of the page, so the node merged nothing, and the page drew every push.

## Fix

The JavaScript client applies a push that is over 250 ms late, but tells the listener only from a timer, which runs after the messages that wait. A push that is on time, or that a `sync` or a `modify` waits for, is told at once. Receipts sent by the page were rejected: they would still leave 16 KiB on the way, which was 10 s here, and would not help with older nodes.

## Test

`watch.test.js`: pushes that have waited for a busy program merge.

## Cost

A late push reaches the listener one timer later, which in a hidden tab can be a second.
