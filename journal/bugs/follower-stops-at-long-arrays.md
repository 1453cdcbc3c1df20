# The follower stopped at a row with long arrays

## Who found it

The tester of the second fixes to the follower, a model. No release had it.

## How it showed

A row had two arrays of 1,100,000 integers. When its key changed, or an audit compared it, the follower ended with `too_expensive` at every start.

## Cause

The [fix for wide rows](upgraded-follower-stops-at-wide-rows.md) read a row's properties as one list, which passed the limit on a value that a query builds.

## Fix

Each property is a column. A query takes 500 of them, since a table may have more columns than a query.

## Test

`FollowLargeTest.longArraysOfOneRowAreReadBack`, and `moreColumnsThanAQueryMayHaveAreCompared` for the groups.

## Cost

Each further 500 columns cost another query for each page. That was not measured.
