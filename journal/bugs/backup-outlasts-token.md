# A backup went on after its token had expired

## Who found it

The tester of earlier leads, a model.

## How it showed

Tens of megabytes arrived after `exp`. By reading, all of it was of the revision at which the backup began.

## Cause

Expiry didn't end an answer that was being streamed.

## Fix

`ChunkedResponse` looks at the grant before each chunk, and every download must name one. Before the first chunk the client gets a 401. Later the connection is
closed without the last chunk, so no HTTP client takes the body for whole. `backup` and `export` already replaced their file only at the end.

HTTP can't give a reason in the middle of a body: with a trailer, the body would be whole. So a command whose download breaks asks the same node about the same
token, and exits with 5 if that is refused. Reading `exp` itself was rejected, since its clock may differ from the node's.

The backup is the only answer that is streamed over HTTP. Pushes, results and feeds on a WebSocket [end at the expiry already](pushes-outlast-token.md).
What was written before the expiry still arrives: one chunk, or an HTTP answer that was made whole. To cut those would lose the outcomes of commits.

## Test

`BackupTokenTest`.

## Cost

A backup or an export whose download takes longer than its token lasts now fails, and can't be resumed. Tokens of `abreast token` last for a day by default, but
an identity provider's may last for minutes.
