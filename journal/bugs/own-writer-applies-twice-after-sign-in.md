# One call applied a commit twice across a change of token

## Who found it

The tester of the clients, a model.

## How it showed

A console committed with a `writer` of its own, and the answer was lost. Its token source then gave another subject, or another role. The client sent the commit again, and it applied twice.

## Cause

A node gives each console's subject its own writers. The clients resent under any token.

## Fix

A client notes as whom each attempt in doubt was made, and withholds a further one as anybody else. It reads the issuer, the subject and every claim that names a role from the token, since a node may take the role from any claim. That works with nodes of every release.
A client whose token is added by a proxy has none to read, so `hello` now names the scope too. That alone would not do: a later token gets no answer, and an answer could be lost with the commit's.

## Test

The protocol case "a commit in doubt with a writer of its own is not sent again as another subject's" and the three after it, of which three failed first in both clients. `SessionTest.aGreetingNamesTheScopeOfItsSubjectsWriters` was written after its field.

## Cost

Such a commit gets `unknown_outcome` even if both tokens have the role `write`, and so share their writers. Behind a proxy that adds tokens, older nodes leave the bug as it was.

## Since 0.10.0

Closed, since [only level 10 and later are served](../serving-from-level-ten.md). Every node of 0.9.2 or later names the scope in `hello`.
