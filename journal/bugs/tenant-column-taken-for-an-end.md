# An edge file that began with its tenant joined the wrong ends

## Who found it
The tester who built a hospital's beds from the manual, a model.

## How it showed
With `hospital_id,staff_id,ward_id`, the edges went from hospitals to staff.

## Cause
The first two columns were taken if they named labels, whatever followed.

## Fix
An end that is chosen only by its place is refused if a further column names a label.

## Test
`CsvEdgesTest.theFirstColumnsAreNotTakenForTheEndsIfAnotherNamesALabel`.

## Cost
Such a file must declare its ends, even if they do come first.
