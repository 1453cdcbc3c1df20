# A large voter that restarted under load copied the graph again and again

## Who found it

A model that measured the unreleased 0.10.0.

## How it showed

At 40 million edges and 10,000 commits/s, a restarted voter loaded three copies in turn. It got ready only once the commits had stopped.

## Cause

Increments came every few seconds, and the log reached back two of them. So the log was gone by the time that the voter had loaded a checkpoint.

## Fix

The leader keeps the log that another voter has not acknowledged, up to a quarter of the checkpoint's size, or 64 MiB if that is more. This is the fix of 0.10.0, except that checkpoints still come later while a voter is away.
A follower keeps nothing extra, so a change of leader can still cost a copy.

## Test

`KeptLogTest`. The run at 40 million edges was not repeated on this release.

## Cost

The leader's log takes more disk while a voter is down, and its next start reads that.
