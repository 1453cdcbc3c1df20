# The next user's component showed the former user's rows, refusals and edits

## Who found it
The tester of the React hooks found the rows and the refusals. The tester of the clients and the operator's tools found the edits. Both are models.

## How it showed
Bob's new panel showed Ann's notes as stale, for as long as an outage lasted. It also showed her open edit as live, and kept her `forbidden` for good.

## Cause
The provider kept results, refusals and edits by query and parameters alone, so a new `key` cleared none of them.

## Fix
Each snapshot and edit has its user. When the subject or role changes, the provider ends its group and starts with nothing, and paused components drop their rows. From the refusal of a token until the next greeting, a component that has shown no rows gets none. Hiding stale rows from all new components was rejected, since it would blank a page that is only offline.

## Test
`react.test.js`, "the next user gets none of the former one's rows, refusals or edits" and the two tests after it.

## Cost
A change of subject or role empties the components for a round trip, and costs a first evaluation of the group.
