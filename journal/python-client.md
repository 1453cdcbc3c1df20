# The Python client

A back end in Python had only HTTP. A short wrapper could write safely, but had no groups, no feed and no types for times.

## One copy of the logic

| Option | Why not, or why |
| --- | --- |
| A small client of its own design, with one coroutine for each request | It would have to learn again what the shared cases record about order, doubt, handover and lag |
| Logic with no I/O, under an asyncio driver and a driver with threads | Two drivers, and a blocking client needs a thread anyway, to answer pings while the program computes |
| **Callbacks on an event loop, in the JavaScript client's files. The blocking client runs that loop on a thread** | A change to one client can be carried to the other file by file. It passed all 191 cases at the first run |

Only `_socket.py` knows the `websockets` library, and only `_clock.py` knows time, so the cases replace those two.
It leaves out what only a page needs: long lists, hidden tabs, and skipping states in a backlog. Iterating over a group gives only the newest state, which does that job.

## Times

Cypher's times have nanoseconds, and the guard `unchanged` digests their text. Python's stop at microseconds.
Types of our own would not pass for a `datetime`. Plain ones, with a wrapper for the rare value with nanoseconds, would make a column's type depend on its data.
So values are subclasses that keep the node's text. Anything computed from one has lost that text, which is right.
The first version built a zoned value with `combine`, which drops `fold`, so the repeated hour of autumn came back an hour early. A round trip through a real node showed it.

## Packing

Maven could write a wheel by hand, but not run `tsc`. So `scripts/pack-client` uses each language's own tool, and the archive takes whatever is in `target/clients`.
A machine with neither tool still builds everything else. The tests run on the wheel in the archive.

## Figures

Three voters and the client shared four cores of a busy machine. These are two runs.

| Work | Time |
| --- | --- |
| one blocking commit, median of 300 | 9.4 and 10.0 ms, of which the client's CPU is 1.3 ms |
| one blocking read, median of 300 | 2.4 and 2.9 ms |
| 50,000 commits at once, from asyncio | 6.2 and 6.0 s, of which the client's CPU is 4.7 and 4.5 s |
