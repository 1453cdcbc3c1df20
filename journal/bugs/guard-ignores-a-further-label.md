# A guard told the values of a row that a further label hid

A `none` guard on `Doc`, which has no policy, needed no mark. It still saw a `Doc` that its label `Secret` hid, since hiding a row must never make a guard hold. Ten verdicts told that row's amount. No release had this.

Where any label has a policy that can hide a vertex, `define` now refuses such a guard if it reads a property other than `id` of anything that a sealed pattern has not found. Its author marks it, and checks permission first.
The rule follows no value through lists or aliases, so it also asks for the mark on some harmless guards. A `none` guard loses nothing by that.

Two other ways were weighed and not built. Hiding the row allows a double booking. Failing the guard whenever it comes to a hidden row rules out its indexes, and lets one secret row block everybody's writes.

The test is `ObjectionTest.aGuardThatReadsWhatAFurtherLabelMayHideHasToSeeAll`.
