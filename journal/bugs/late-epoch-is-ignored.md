# Clients committed on a rolled-back voter that greeted with no epoch

## Who found it

The later tester of the clients and connectors, a model.

## How it showed

A lone voter was put back to a folder that had no epoch yet. About 45 of 100 clients that had seen the larger cluster stayed there, and had commits acknowledged under used revisions.

## Cause

Both clients accepted a greeting with no epoch, and ignored the lower one that a later `alive` named.

## Fix

A node that names no epoch is taken to be in the first, so a client that knows of a later one leaves it before sending anything. A node of 0.2.0, known by its lack of `features`, never names one and is still used, or a mixed cluster would lose its clients.

## Test

The protocol case "once a cluster has grown, a node that has yet to name its epoch gets no request".

## Cost

Such a client passes over a node with a new folder until that node has heard from a leader. Not measured.
