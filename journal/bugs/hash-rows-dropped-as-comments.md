# Rows such as #java were dropped as comments

## Who found it

The tester of the operator's commands and the connectors, a model.

## How it showed

A list of tags with no header lost three of four rows.

## Cause

Any line with a hash and no separator was a comment, even where a row could stand.

## Fix

A line that fits the header is a comment only if a space follows its hashes.

## Test

`MisreadsTest.aRowThatStartsWithAHashIsNoComment`.

## Cost

None that is known; not measured.
