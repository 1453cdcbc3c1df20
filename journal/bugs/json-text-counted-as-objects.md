# A text that held JSON was charged as maps and lists

## Who found it

The tester of a fix, a model.

## How it showed

With a heap of 512 MiB, a statement that stored 3.6 MB of JSON as a string got `too_expensive`. No release had this.

## Cause

The estimate of decoded parameters counted punctuation inside strings.

## Fix

It skips strings.

## Test

`QueryMemoryTest.aTextCountsAsTextWhateverItHolds`.

## Cost

None is known. Speed was not measured.
