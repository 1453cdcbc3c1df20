# JavaScript read some maps as numbers

## Who found it

The tester of the libraries, a model.

## How it showed

A returned map such as `{$double: '1-2'}` became `NaN`, and `unchanged` then failed on it.

## Cause

The client's patterns for wrapped numbers were wider than the node's, so the node sent such a map and the client unwrapped it.

## Fix

The client uses the node's patterns, and the range of 64 bits.

## Test

The protocol case "a map that only resembles a wrapped number stays a map".

## Cost

None expected, and not measured. No format changed.
