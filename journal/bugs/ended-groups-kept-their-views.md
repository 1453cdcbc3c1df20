# Ended groups kept their views

## Who found it

The work on overloads for the unreleased 0.10.0, which a model did. Release 0.9.0 has the same fault.

## How it showed

An overloaded node went on to end nearly all its groups. After 9,500 of 10,000 had gone, it still had every view.

## Cause

A late group asked the coordinator for a heartbeat twice a second, and the coordinator took 64 commands in a turn. So that queue grew without bound.
The ends of groups waited in it, and freed nothing.

## Fix

A group asks once for each cut, and only starts are limited to 64 a turn. A view that is far behind goes with its last group.

## Test

`FallingBehindTest.oneTurnRidsANodeOfTheLateViewsOfManyGroupsThatHaveEnded`.

## Cost

A console that comes straight back to a view that was over 16 changes behind has it evaluated anew. That was not measured.
