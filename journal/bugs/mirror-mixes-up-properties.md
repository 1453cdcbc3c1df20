# A JavaScript mirror stored one property's integer under another's name

## Who found it

A tester of the changes to the clients, a model.

## How it showed

A mirror of `{"ms:0.5": 12, "ms:0.95": 80}` stored 80 under both names. No release had this.

## Cause

To tell integers from doubles, the client parsed a copy of the text with each double replaced by `null`. That also changed names, so that two could become one, and the value was then taken from the copy.

## Fix

The copy has each double in brackets, which keeps different names different, and it gives only the kind of a number. A pattern that skips strings could run out of stack on a long one.

## Test

"a feed's change is sent on as it came, even if its names differ only in a decimal", in `values.test.js`.

## Cost

Each name of a property goes through the pattern once more. This was not measured.
