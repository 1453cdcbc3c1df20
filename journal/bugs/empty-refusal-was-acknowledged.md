# The resend of a refused commit was acknowledged

## Who found it
The tester of what a commit does, a model, on 0.11.1.

## How it showed
A statement called `fail('')`, and the answer was lost. The resend got `committed`, with another commit's revision and the time 7. With the words of one of the log's own refusals, `fail()` also got `overloaded`, and was not remembered.

## Cause
The table of outcomes took a record with no message for a success. Five places told the system's fixed refusals by their text alone, which a query can choose since 0.11.0.

## Fix
From level 13 an empty message is stored as one byte that no UTF-8 has. Records of level 12 stay in logs and checkpoints for a minute, and are told by their last field: a refusal has an index and the code 7 there, and a success a time of the last hour.
The two can be confused only if the low half of a commit's time is 7, which is one millisecond in 49 days, and the clock then moves by an hour within the record's minute. Or else the refused change has an index of about 420, in the hour after that millisecond.

`Failure.is` compares the code too, and a query's own refusal always has the code `query_failed`. A field for the reason was the other option. It would have changed the feed, the log's decisions and the clients' protocol, and nodes of 0.11.1 would still send none.

## Test
`ChosenMessagesTest`.

## Cost
One rule of level 13.
