# Years were taken for the ends of an edge

## Who found it

The tester of the operator's commands and the connectors, a model.

## How it showed

`person_id,company_id,from,to` linked person 2001 to person 2005.

## Cause

Words such as `from` won, with no look for another form.

## Fix

A header that fits both forms is refused. A lone `source` after two labels, and a column that is declared a date or the like, are properties.

## Test

`MisreadsTest.aPropertyIsNotTakenForAnEnd`.

## Cost

None that is known; not measured.
