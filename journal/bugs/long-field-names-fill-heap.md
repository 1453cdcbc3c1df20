# Refused requests with long field names end a node

## Who found it

The reviewer of the code of 0.7.0, a model.

## How it showed

With a console's token, 129 refused requests, each with another field name of 2 MB, ran a node with 1 GiB of heap out of memory.

## Cause

Jackson's factory keeps the field names that its parsers have read, up to 6,000 of any length, and all requests shared one factory.

## Fix

Each thread has its own factory, and drops it after 256 KiB of text. That needs no knowledge of which names were read, skipped or refused.

Switching the table off selects Jackson's other parser, which reads characters and not bytes. A lower limit on names would refuse maps that 0.7.0 accepts, and 6,000 names of that length would still stay.

## Test

`ParsersTest.fewOfTheFieldNamesThatWereReadStayInMemory`.

## Cost

About 4%. Decoding a commit of 234 bytes took 1.40 µs before and 1.45 µs after, at the median of six runs each, taken in turn on a busy machine. The worst runs took 1.51 and 2.26 µs.
