# `sync()` missed a commit that was still open

## Who found it

The tester of the clients and connectors, a model.

## How it showed

`client.commit(x); await group.sync()` gave a live state without `x`, though the manual lets a program commit without waiting.

## Cause

It asked for the newest revision that had been acknowledged.

## Fix

With no revision, it first waits for the outcomes of the commits that are open at the call. Our first form hung a callback on each of them, and a tester of the fix, a model, ran both clients out of memory with a `sync()` after each of 10,000 commits. Each commit now extends one chain. The next tester found that Java's links, which completed each other by hand, overflowed the stack after thousands of early refusals, so each link became the dependent future itself. That chain [held too much](refused-commits-fill-the-clients-heap.md), and now has a link only for each `sync()`.

## Test

A protocol case in `groups.json`, in both clients, and `watch.test.js` and `ClientTest` for the chain.

## Cost

`sync()` takes as long as those commits do.
