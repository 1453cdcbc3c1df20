# An import loaded one of a zip's two files

## Who found it
The tester who tried scenes from other people's bug reports, a model.

## How it showed
Everything in a folder called Ålesund counted as hidden.

## Cause
Names are read as ISO 8859-1, in which a byte of that name is a line end, and the pattern's dot did not match it.

## Fix
The dot matches every character.

## Test
`CompressionTest.aFileCountsWhateverBytesItsFoldersNameHas`.

## Cost
None.
