# A long list went empty for good when its key changed type

## Who found it

The tester of the clients, a model.

## How it showed

A named query began to return a date in place of text. An open list showed no rows, was live, and said that there were no more.

## Cause

The ends of its pages kept the old type, and compared with no row.

## Fix

A list keeps the member that it began with, its head. It starts again from that, at the same revision, if the two begin with other rows or no row has the types of one of its ends. It also does if it has several ends and two pages share a key, as they do when the order is reversed. With one end that is an error, so a faulty query cannot make it start again for ever.

Our first fix had no head, and kept the old rows as stale meanwhile. Its tester showed that this tore a React frame, since the other panels had moved on.

## Test

`clients/js/test/pages-on-a-node.js`.

## Cost

A list of several pages has its first one twice.
