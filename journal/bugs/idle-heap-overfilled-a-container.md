# Nodes in one container took more heap than it had

## Who found it

The tester of storage and memory, a model.

## How it showed

Three nodes with 20M edges each shared a container of 7 GiB on a large machine. With no console they took 8,140 MiB, where they had taken 5,450 before the heap [followed idle memory](../idle-memory.md).
The container's files were a mock, so nothing was killed. Each node's heap held 1,434 MiB, of which it counted under 400 as its own.

## Cause

A node compared the container's limit only with its own resident size, and saw other processes only in the figures of the whole machine.
That resident size also left out the pages that were ready for the heap, so a replica that outgrew its memory could have been killed before it stopped by itself.

## Fix

The heap takes more than it needs only while a third of the container is free too. The prepared pages count as used. The three nodes now take 5,350 MiB.

## Test

`ProcessMemoryTest` and `HeapTest`.

## Cost

The JVM counts a container's cached files as used, so a node in a container that is full of those keeps the smaller heap.
