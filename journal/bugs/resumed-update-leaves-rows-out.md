# A resumed update left out the rows of vertices with a further label

## Who found it
A tester of the changes to undo, import, `update` and the follower, a model.

## How it showed
An update with no label on its leading vertex was interrupted among the cars, and run again. It exited with 0, and 749 of 1,000 drivers of vans that were also labelled `Car` got no pay.

## Cause
Such an update goes by first labels, but its list of the rows that were done went by any label. So a van counted as done if a car with a higher id was.

## Fix
The list tests the first label too, as the batches do.

## Test
`BulkUpdateTest.aRunThatGoesOnTakesAFurtherLabelForNoSignThatAVertexIsDone`.

## Cost
One more test for each listed vertex.
