# An export left out empty names

## Who found it

The tester of the connectors, a model. The manual had it as a caveat.

## How it showed

Release 0.3.0 stored a property with an empty name. After the upgrade, an export and its import gave a graph without it.

## Cause

No request could hold an empty name.

## Fix

An export writes such names as they are. `import` takes them only between the marks of an export. It and `restore --url` send those commits to `POST /v1/commit/restore`. Every other request still refuses an empty name, since that is nearly always a mistake.

## Test

`DataTest.emptyNamesOutlastAnExportAndARestore` and `OmissionsTest.emptyNamesAreCarriedButOnlyByAnExport`.

## Cost

The protocol has one more path. An earlier release refuses such an export, where it used to load the rest.
