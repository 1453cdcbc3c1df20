# A long list lost rows if a vertex or an edge broke its ties

## Who found it

The tester of the clients, a model.

## How it showed

With `ORDER BY city, person`, the list ended with 106 of 200 rows, and said that it was whole.

## Cause

The client listed the values to refuse. A vertex went back as a map, which compares with no vertex.

## Fix

`page-keys.js` lists the values to allow. A list that needs a second page is also refused if two neighbouring keys do not compare. Rows of another type that lie beyond every page stay unseen, since no member returns them. The manual requires one type.

## Test

`clients/js/test/pages-on-a-node.js`.

## Cost

A list of one page that was sorted by a vertex, an edge or a map used to work, and is now refused.
