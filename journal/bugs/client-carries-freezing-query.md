# A client carried a query that silenced nodes to all of them

## Who found it

The tester of the fixes to the clients, a model.

## How it showed

Three nodes, each paused as it was sent the query, got it 2 s apart.

## Cause

A loss counted only if the node was heard from after the request went out.

## Fix

Two nodes that fall silent on a request hold it back, as two that die do. The two kinds are counted apart, because an older protocol case demands that a request moves on at once after one crash and one silence.

## Test

The protocol case "a query that two nodes have fallen silent on waits before it goes to a third", in both clients.

## Cost

A request waits 10 s if the client's own link goes silent on it twice, on different nodes. A query that kills one node and silences another reaches a third.
