# `search()` took some words for others

## Who found it
The testers of the engine and of the manual, both models.

## How it showed
`pipe 11` found a pipe of 1½ inches. A word after a zero-width space was not found. `τραγῳδία` did not match its capitals. Korean words that differed after 25 syllables matched.

## Cause
`Words` spelled each character out before it looked for the ends of words, dropped U+200B and U+0345 with the invisible characters and accents, and counted UTF-16 units after folding.

## Fix
Numerals of two styles are two words, and U+200B is a gap. The iota subscript folds to iota, and both sides also count without it. At first only the text did, which a tester noticed.
The characters of the search are counted as typed. A text's word is kept eight times as long, since cutting both at 64 would make 64 of `ß` miss their own capitals.

## Test
`WordsTest`, where 12 cases failed before.

## Cost
`102` no longer finds `10²`. Indexes of words are not stored, and no log holds `search()`, so no format changes. Speed was not measured.
