# An export that was cut between two lines loaded as if whole

## Who found it

The tester of the operator's commands and the connectors, a model, as what was left of [damaged gzip files](damaged-gzip-export-loads-a-part.md).

## How it showed

`import` loaded the first lines of an export, and exited with 0. Such a cut is likely, not rare: an export to standard output writes a long line at a time, so one that is killed ends at a line's end.

## Cause

Any first lines of a file of commits are a valid file of commits.

## Fix

An export begins and ends with a mark, and an import refuses a first mark that has no last one. The marks are commits with one guard and no change, so programs and earlier releases that read exports still can. A field of their own would have been refused as unknown, and an empty commit could have begun anyone's file.

Earlier releases count the marks as batches, so the bookmark of such a file has another name, and an import that they began starts over, which is safe. Exports of earlier releases have no marks, and a cut in those still can't be seen.

## Test

`CutExportTest`, and `ImportRerunTest.aCountThatIncludesTheFirstLineOfAnExportIsNotGoneOnFrom`. The audit planted its bug in a backup by dropping the export's last line, which now changes nothing, so it drops the last line that has changes.
`testing/known-issues/connectors/cut-early-export-loads-as-whole.js` shows what is left.

## Cost

Two more lines in each export. Someone who loads the first lines of one on purpose must leave out the very first.

## Why the rest stays

A cut export of 0.5.0 or earlier is also a valid file that someone wrote by hand. Only an option that every unmarked file needed would stop it, and that would break each program that writes its own commits. The page on upgrading says to export again.
