# A group behind a full socket looked live for over 3 s

## Who found it

Seed 8 of the simulation, once a change to the coordinator had shifted its schedule.

## How it showed

A console with three groups read slowly. One group got the notices, and another was 3.3 s out of date with none when the first group's push arrived.

## Cause

A full socket takes one notice each time that it drains. Other groups were told only past 3 s of lag, and only by a sweep that comes every 0.5 to 0.7 s.

## Fix

They are told past 2.25 s, so that the sweep comes within 3 s.

## Test

`WatchTest.everyGroupOfAFullSocketHearsOfItsLagWithinThreeSeconds`.

## Cost

A slow link carries one more notice for each group whose pushes are 2.25 to 3 s apart. It was not measured.
