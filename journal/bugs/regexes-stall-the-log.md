# Regular expressions that overflowed their cache stalled the log

## Who found it

The tester of what a commit does, a model.

## How it showed

A statement that went round 30 long expressions stopped all commits for over 45 s.

## Cause

It paid to compile each once, but the node's cache dropped them, so they were compiled at every use.

## Fix

A statement keeps what it has compiled, and pays for that memory.

## Test

`QueryMemoryTest` checks the charge, and `RegexTest` the prices. No quick test counts compilations.

## Cost

It takes effect at feature level 3. Speed was not measured.
