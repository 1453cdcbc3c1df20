# A JavaScript mirror stopped at a revision of many small integers

## Who found it

A tester of the changes to the clients, a model.

## How it showed

A revision of 4 MB became a commit of 20 MB, which got `too_large` at every try. No release had this.

## Cause

Each integer of the feed was sent as `{"$int":"7"}`.

## Fix

In the `set` of a change, a bigint within 2^53 is sent as bare digits, which a node reads as an integer.

## Test

"a feed's changes are sent on with the kinds of number that they had", in `values.test.js`.

## Cost

None.
