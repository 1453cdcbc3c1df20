# A React page stayed blank after its heavy panels had gone

## Who found it

The tester of the clients and connectors, a model.

## How it showed

The page's first group got `overloaded`. The user left the heavy screen, and the client kept asking for its panels, so the cheap header never showed.

## Cause

The provider changed nothing before the first state.

## Fix

A group with no state starts over if it has a member that nobody wants. It is looked at after a second, and after twice as long each time that it starts over, so a page that keeps changing still gets a state.

## Test

Two tests in `react.test.js`. The second holds the doubling, and passes without the fix too.

## Cost

None.
