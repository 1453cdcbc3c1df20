# `define --check` called a long file broken

## Who found it
A tester, a model, as a lead.

## How it showed
A sound file of over 1 MiB was said to be broken JSON.

## Cause
The command reads one byte more than the limit, and left the refusal to a node. With `--check` it parsed that stump itself.

## Fix
The command and the node use one test of the length, before any parsing. `abreast commit` reads in the same way, and already names its limit.

## Test
`DefineCommandTest`.
