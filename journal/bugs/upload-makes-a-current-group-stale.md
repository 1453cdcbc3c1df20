# An upload made a current group stale

## Who found it

A tester of the fixes to the clients, a model.

## How it showed

A client sent 1 MB of commits over an uplink of 100 KB/s. Its group was stale for 6 of 11 s, although pushes took under 130 ms. No release has the bug.

## Cause

The answers to the commits set off a probe, which then waited behind the upload.

## Fix

Both clients now time the answer to a commit as they do a push. One that is in time shows that nothing waits on the way down, so it puts off a probe, or gives it more time. Simply not counting those answers was turned down, since they can fill a thin downlink too.

## Test

The protocol case "a probe that waits behind an upload leaves groups live while commits are answered promptly". The next case keeps late answers from doing so, and passed before too.

## Cost

None. A probe that other messages have set off can still make groups stale behind a single commit that takes over 1.5 s to send.
