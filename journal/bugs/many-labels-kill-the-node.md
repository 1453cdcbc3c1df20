# A request with very many labels killed its node

## Who found it

The tester of what a commit does, a model.

## How it showed

One put with a first label of 250 bytes and 1,500,000 `remove_labels` ended a node with a heap of 1 GiB.

## Cause

Each label is encoded as a name that repeats the first label, with no limit.

## Fix

The port refuses a commit with `too_large` once such names pass 16 MiB. The log's own codec does not check it, so old entries replay as before.

## Test

`OtherLabelsTest.labelsCannotMakeACommitManyTimesItsRequest`.

## Cost

None in formats. Speed was not measured.
