# A React page stayed stale if its group ended while a panel with no room was added

## Who found it

The tester of the last repairs to replicas, long guards and React, a model.

## How it showed

A panel that never fits had just been mounted when another's query ended the group. The good panel was still stale after 25 s.

## Cause

[Only a panel that a node has refused](ended-group-waits-for-panel-with-no-room.md) is put off, and this one had no answer yet.

## Fix

Once the next group finds no room, it puts off every query that had no rows, and starts over if it has one.

## Test

`react.test.js`, "a group that ends comes back without a panel that finds no room".

## Cost

Such a page is stale for a second longer than one whose panel had already been refused.
