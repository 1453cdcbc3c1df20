# A commit that one user had made ran as the next user

## Who found it

The tester of the client libraries, a model.

## How it showed

Ann's commit waited in the client while the network was down, or her token had expired. Bob signed in, and her text was stored as his.

## Cause

The clients compared holders only for a caller's own writer, and only after an attempt.

## Fix

A commit notes the holder of the last token at the call, or that of the first token if none has come yet. A client with no token goes by the scope in the greeting. The commit is never sent under another holder, and fails with `forbidden`, or with `unknown_outcome` if it is in doubt.

## Test

The last six protocol cases of `tokens.json`, from "a commit that waits is not sent as the next user".

## Cost

A commit in doubt can't learn its outcome once the user has changed. A commit that the next user makes before the client has fetched that user's token counts as the former user's.
