# Searching by words

A search box had only `CONTAINS`, which scans its label and hears every write, or a prefix of the whole string.

## The index

| Option | Verdict |
| --- | --- |
| Hash each start of each word, as `toLower(x) STARTS WITH` did | not built. It takes about six entries a word, and a prefix between two of its lengths reads too much |
| **Keep each derived key once, in order** | built. A prefix is one range. It replaced the hashed starts too |

Only watches still go by starts, and now of every length up to 32. A view watches one of its words, and its sieve tests the rest. That word must follow from the row alone, so it is a guess: the longest, but a number first.
If all searches share their longest word, each write that has it is tested for all of them. A grid over a measure with many values would mend that, and was not built.

To open, a view intersects its words' ranges as bits, rarest first, and reads no vertex until then. `search()` never fails, so an `OR` of two is still split, and a ranking keeps its screen.

## Opening among five million names

`scripts/search-benchmark.mjs` times a group's first state from a client, for 20 rows by name. The node had six cores of a machine with a load of 30 to 50. Each cell is the median and the p90 in ms.

| Typed | First version | Leaf to leaf | Large leaves, bits in pages, bounded walk (two runs) |
| --- | --- | --- | --- |
| two whole words | 2.2, 9.1 | 1.8, 6.5 | 0.9, 2.0 and 1.0, 2.6 |
| three letters of each | 7.8, 16 | 25, 74 | 2.4, 4.9 and 2.2, 4.0 |
| a surname | 1.3, 7.6 | 3.5, 21 | 1.8, 13 and 1.4, 11 |
| a word and one letter | 15, 183 | 48, 263 | 7.1, 32 and 5.0, 28 |
| three letters | | | 12, 31 and 16, 40 |
| one letter | | | 19, 27 and 24, 33 |
| one letter of each | 483, 1093 | 455, 1568 | 89, 138 and 87, 139 |

- Half of the first version's time went on going down from the root for each leaf. Mending that showed no gain by itself, in one noisy run. A leaf of 248 bytes holds only a dozen words, so indexes of text now have leaves of 2 KB. The last three changes were not measured apart.
- A wide search picks its set out of the ranking's index. We guessed that this would end early, but names that match by their first word all lie together, perhaps at the far end. So the walk gives up after twice the set's size.
- The first two columns flatter a little, since a repeated search found its view still there. The script now makes each one differ.
- The first search waited 11 to 25 s for its two indexes. Just after that, two whole words took 5.1 and 15 ms. `toLower()` with `=` or `STARTS WITH` takes 0.9 ms.

With about 10,000 searches open, 20,000 renames woke views 670 times, of which 333 changed a result. A rename was tested for 45 searches, and cost the node 131 to 197 µs in all.

Under a policy, a search reads what the policy's index finds. The index of words would tell, by its work, which words hidden rows have. Commits scan.
