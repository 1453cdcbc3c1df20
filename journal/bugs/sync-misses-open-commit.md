# `sync()` missed a commit that was still open

## Who found it

The tester of the clients and connectors, a model.

## How it showed

`client.commit(x); await group.sync()` gave a live state without `x`, though the manual lets a program commit without waiting.

## Cause

It asked for the newest revision that had been acknowledged.

## Fix

With no revision, it first waits for the outcomes of the commits that are open at the call.

## Test

A protocol case in `groups.json`, in both clients.

## Cost

`sync()` takes as long as those commits do.
