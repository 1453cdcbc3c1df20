# Old disks that still lead, and last copies that can still go

These are the fixes that were left to consider for the known losses through old disks. [One](bugs/copies-of-a-founded-folder-share-an-id.md) was built. The others were weighed by argument, and not built.

## A minority from before a growth by 0.7.0

[The argument for a lone voter](bugs/old-lone-voter-leads-alone.md) holds for a pair too. Take two runs. In the first, a pair of 0.7.0 is stopped, and started on this release.
In the second, it grows to five, and the pair is later put back, with its options, and started on this release while no packet passes. The pair reads the same bytes and
hears the same messages in both. So it either leads in both, or waits in both.

| Fix | Why it is not in the release |
| --- | --- |
| Wait in both, until the operator says that the folder is current | This does close the hole for a machine that runs this release. But the first run is every ordinary upgrade from 0.7.0 or earlier, which would stop until someone acts, and a released folder would no longer open by itself. A machine's snapshot also tends to bring back the old program, which asks nothing |
| Ask only if the folder's last commit is old | An idle cluster looks old, and a snapshot may be minutes old, or bring its clock along |
| Give the grown cluster a new id at the upgrade | The old disks still acknowledge commits for a client that names no cluster. Every client that does name it would fail in a rolling upgrade. The old checkpoints also don't say which clusters grew |
| Give it a new secret | This shuts out an old machine that has the old secret, whatever its program. But the secret is the operator's file, and other programs sign tokens with it, so a node can't change it. The manual now gives this step |

The same two runs cover a copy from before `grow`, whether a node or `grow` is started on it. It is the very folder that a cluster which never grew would have.

## An only voter that has lost both files of its epoch

Once a checkpoint has passed the change, its folder says only that it is alone. The voter that dials it knows it as one of several. That fits a cluster that shrank to it,
and a cluster that outgrew it. The feature level doesn't tell them apart, since an old disk that leads alone raises its level too.

Keeping its data would let an old disk beat the majority. Staying down would be safe, but it would also stop every cluster of one that loses those two files,
though nearly none of them ever had another voter. So it still sets its data aside, where `recover` finds it and reports the fork.
To halt only when such a voter dials would be better, and is untried. It needs a lasting note that the epoch was guessed.

## A replica with the last copy

A commit is acknowledged before any replica has it. So no rule on a replica can keep every commit through the loss of the voters, and one whose disk refuses writes has nowhere to put them.

A replica that is short of disk deletes a kept folder that the leader of several voters had confirmed. That is wrong only if a majority was put back and no pause shows it.
Never deleting would let ordinary copies fill the disk. A parent could now look the replica's head up in its [kept digests](bugs/recover-drops-a-fork-in-silence.md), which no clock affects.
That is untried. It needs a read from disk in the feed's handshake, which never blocks today.
