# The two pages showed some values as others

## Who found it
The tester of the two web pages, a model.

## How it showed
A map with a vertex's fields was drawn as a vertex. The texts `2027-01-05` and `NaN` looked like a date and a number, and parallel edges looked alike. The demo showed `2.0` as `2`, and so did the node's page among parameters, in a browser without `JSON.rawJSON`.

## Cause
The page sorted a value's keys before it looked at them, though only their order tells a map from a vertex. Its list of texts to quote was older than the temporal types. The demo's queries used the plain socket.

## Fix
The order of the keys counts, every text that could pass for another value is quoted, and an edge shows its key. The demo's own queries have a client with the page's socket. Parameters are read with the same scan for numbers as rows, so no browser needs `JSON.rawJSON`.

## Test
`browser/node-page.js` and `browser/control-room.js`, which `NodePageTest` and `InstalledTest` run.

## Cost
The demo opens a second connection.
