# A Date in a state could be changed

## Who found it

The tester of the clients, a model.

## How it showed

After `setDate` on a row's Date, later live states showed a time that no revision had, and `unchanged` refused every commit.

## Cause

`Object.freeze` doesn't protect a Date's time.

## Fix

A Date that a node sent has setters of its own, which throw. A subclass would have been cheaper, but strict comparisons with a plain Date would then fail, and libraries that copy through `constructor` would get a copy that can't be set.

## Test

`values.test.js`: a Date that a node sent can't be changed.

## Cost

16 more properties on each such Date. A tester measured about 530 ms of client CPU for a read of 60,000 datetimes, against 220 ms with 0.4.0, and twice the heap for such rows. A program that changed one now gets a `TypeError`.
