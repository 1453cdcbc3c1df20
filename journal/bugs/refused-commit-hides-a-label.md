# A refused commit hid a label

## Who found it

The tester of what a commit does, a model.

## How it showed

After one refused commit, `MATCH (t:Booked)` missed vertices that had the label, so a `none` guard let a truck be booked twice. A restart from a checkpoint then decided the guard otherwise, and an acknowledged commit was gone.

## Cause

The table of which first labels carry a second one is derived from the dictionary of names. A refused step that had freed a name and added it again removed it from that table last. A label or a type spelled like the hidden property changed the table too.

## Fix

From level 3, only property names change the table, an undone step notes its old names last, and the table is rebuilt when the level rises. Readers have a table of their own, which is right at every level. The port refuses a label or a type with the reserved spelling.

## Test

`RefusalTraceTest` restarts a second voter from a checkpoint after every refusal, in random logs and among names that come and go, and compares all outcomes, heads and debts. It found no other trace.

## Cost

It takes effect at feature level 3. Speed was not measured. Level 2 keeps the bug in the log, since old entries must replay as they ran.
