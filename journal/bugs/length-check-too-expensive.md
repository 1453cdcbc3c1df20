# A regular expression with a limit on length was too expensive

## Who found it

The tester of a fix, a model.

## How it showed

`https?://.{1,1000}` cost 37,000 steps for one short URL, so a commit of ten was refused, and so was a read of a thousand. No release had this.

## Cause

After anything of varying length, every copy of a counted repeat was charged at every character.

## Fix

`RegexShape` bounds the places of the given text at which each part can be entered: two after `https?`, and after an `@` as many as the text has. The charge lies between that of 0.3.0 and the coarse one. An expression with `\Q`, or with groups more than eight deep, keeps the coarse one. After a repeated class such as `[a-z]+`, with no literal between, a repeat still counts as entered everywhere.

## Test

`RegexTest.aLimitOnLengthCostsNoMoreThanItsOwnText`, and `aRepeatIsChargedForEveryPlaceAtWhichTheTextEntersIt` for the other side.

## Cost

Such a match first counts the text's characters. Speed was not measured.
