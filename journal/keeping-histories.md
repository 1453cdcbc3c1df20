# Keeping histories that may be the last copy

## The problem

An only voter that is put back to a snapshot loses acknowledged commits, and another node may then hold their last copy. In 0.7.0, each place that
replaced files decided for itself what to keep. Four scripts on real processes each lost such files: on a short disk, after one failed flush,
without hard links, and when a replica became a voter. Reading every call that deletes or truncates found five more ways:

- The third history that was set aside replaced the second.
- A replica that could not read a file went on from before it, and its next checkpoint deleted that file and all later blocks.
- A former voter that ran as a replica replaced the checkpoint that its log needed, though the log may go further than its blocks.
- A node that an only voter had begun to add held that voter's log, which a later leader would cut.
- A replica closed a graph whose newest blocks its disk had refused, or that it had dropped.

## The design

Files are replaced either by a history that is known to go on from them, or after `KeptHistories.keep` has returned. `KeepReason` is the table
of what moves, and what is linked or copied since the node still needs it. Any failure of `keep` ends the replacement.

Files that the node gives up are renamed, one by one, into a draft. A mark in the draft says that moves have begun, and opening the data folder
finishes them. So a kill leaves no history in two halves.

A kept folder is deleted only on [proof that the replica's present history holds it](bugs/vouched-folder-was-the-last-copy.md). A replica also writes a `Voucher` when the leader of several voters has confirmed its history, and that
file travels with the history. It counts while the cluster's id and epoch stay the same. Only such a folder, a former voter's log, or one from before a recovery
gets an epoch file, since an epoch that a node has merely heard says nothing about its files.

## Options

None of the losers was built. They were judged by reading.

| Option | Why not |
| --- | --- |
| Never delete anything | It is the simplest. But each copy leaves a whole checkpoint, and the manual asks for a disk of six. A few long outages would stop all replicas of a sound cluster of three at once |
| Delete if the folder's epoch is even | This was the first guess, and it is wrong. A leader that adds a voter raises the newcomer's epoch before anything has compared its files. And a recovery keeps the epoch, though the old folders matter most then |
| Hard links, and stop where there are none | A copy then needs room for the graph three times over. With a graph of 170 MB and one folder already kept, that is 680 MB, where renaming takes 510 |
| Move a replica's files as soon as it starts as a voter | A wrong `--voters` would cost a whole copy. The move waits until the voters have admitted the node |

## What it costs, and what is left

- A replica keeps each folder with no proof until the operator deletes it, and stops when a copy no longer fits.
- A replica that is killed between the move and the new checkpoint starts empty, and copies again.
- A replica that is killed, or told to stop while its disk still refuses, loses what was only in memory. So does one that has stopped following because it ran out of memory or a block failed.
- A damaged voter still drops the files that it can't use, but only once a whole majority has admitted it.
