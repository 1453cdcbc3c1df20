# A commit just at 16 MiB ended all of its client's groups

## Who found it

The tester of the clients, a model.

## How it showed

The commit was called `unknown_outcome`, and every group ended.

## Cause

`follows` was added after the size had been checked, and the node's refusal had no id.

## Fix

Both clients leave 256 bytes of room in whatever a caller gives, which also covers the fields of a resume.

## Test

`values.test.js`: a commit leaves room for the field that is added as it is sent.

## Cost

The clients refuse requests within 256 bytes of the limit.
