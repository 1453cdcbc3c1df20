# Groups that waited for a slow member ran a node out of heap

## Who found it
A fixer of memory, a model, by reading the code.

## How it showed
Consoles shared 3 MB of tables that were rewritten again and again, and each had a slow member of its own. A node with a heap of 112 MiB exited.

## Cause
A cut keeps the results of its other members while it waits, and so does the last push. Groups that wait at different revisions keep different results, and nothing counted them.

## Fix
While any group is starting or late, `OpenCuts` lists those results at each tick, and `Arrears` counts them as it does those of stalled consoles. Past their room, the groups that began to wait last end with `overloaded`.

Moving their cuts to the newest revision was rejected. It would not free the last push, and a group whose cut keeps moving never gets another.

## Test
`SlowMembersTest`.

## Cost
Some groups are now ended that used to live on a nearly full heap. With 192 MiB and 120 consoles, 55 got `overloaded`, where 0.5.0 served all, in one run each. The listing takes at most a twentieth of the coordinator's time, which was not measured.
