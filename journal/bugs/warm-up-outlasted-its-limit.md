# A warm-up outlasted its limit

## Who found it

The tester of storage and memory, a model.

## How it showed

A node on one core started with 50,000 vertices of 2 KB each. It was still rehearsing 50 s after it was ready, where the manual allows 15.

## Cause

A large checkpoint starts the warm-up, but its time counted only once the graph had 250,000 vertices and edges.

## Fix

The time also counts once the node is ready.

## Test

`WarmUpTest`.

## Cost

None.
