# The node's page showed the double 2.0 as 2

## Who found it
The tester of the two web pages, a model.

## How it showed
`RETURN 2, 2.0` gave two equal cells, though the two divide differently.

## Cause
The JavaScript client gives one number for both.

## Fix
The page hands its client a socket that turns each whole double of a message into a map with a key of its own, and shows that with `.0`. An option of the client
would have been a new feature, with a new type among its values.

## Test
`aWholeDoubleDoesNotPassForAnInteger` in `node-page.js`, which `NodePageTest` runs in a browser.

## Cost
The page scans each message once more, which was not measured. The demo's tab of queries [was mended later](pages-show-values-as-others.md).
