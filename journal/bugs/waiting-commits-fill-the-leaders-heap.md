# Waiting commits filled the leader's heap

## Who found it

The tester of load and awkward input in 0.9.0, a model.

## How it showed

600 guarded commits of 60 KB, each with a list of 15,000 letters, were in flight while another client deleted a large hub. A leader with 256 MiB ran out of heap.

## Cause

The leader's bounds counted encoded bytes. But it kept each commit of up to 64 KiB decoded until that had applied, at about twenty times its length.

## Fix

Two `HeapShare`s, of a thirty-second of the smallest voter's heap each, count what is decoded. While that of workers' rulings is full, a worker puts a commit off, and it runs at its turn to be settled. While that of settled commits is full, a further one is opaque, as a long one always was, so the queries after it wait for the log. Neither changes an outcome.

Reading the code showed one more form. While a long statement ran aside, all plain commits that passed it were kept, even after they had applied, and were then decoded together. They are now forgotten past the same share, so the statement runs again, and only the keys of the others are kept.

## Test

All three cases of `LeaderMemoryTest` were seen to fail first. The shrunk property tests have shares of 16 kB.

The node stayed up in all five runs of the scene on real processes. But in three, at a load of about 120 on 32 cores, the closing probe by a new client failed, and the scripts don't record how. In one of the two that passed, a single delete was timed at 22 s, while the scene waits 20 s for each. So the probe probably met a queue that was still full. That was not confirmed. The same run logged 1,408 stalls of allocation, so this flood still leaves 256 MiB little room.

## Cost

While a share is full, statements run on one thread, or wait a round trip. Each decided commit is weighed twice. Neither was timed.
