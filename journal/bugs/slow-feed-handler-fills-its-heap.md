# A slow feed handler ran its program out of heap

## Who found it

The tester of the clients and connectors, a model.

## How it showed

With values of 100 KB and a handler that took 20 ms, a program with 192 MiB died after about 100 revisions.

## Cause

A feed stopped reading at 10,000 waiting changes, whatever their size.

## Fix

In both clients, each 2 KiB of a message counts as one more change, so a feed also stops reading at about 20 MiB.

## Test

A protocol case in `feeds.json`, in both clients.

## Cost

A slow consumer of large values leans on the node's history sooner.
