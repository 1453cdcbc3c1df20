/**
 * Real node processes on loopback, and the faults that strike them.
 *
 * <p>After each fault, the suite heals the network, starts the nodes that are down, and waits until
 * all are ready. These are the usual faults:
 *
 * <ul>
 *   <li>{@code kill-leader}, {@code kill-any}, {@code kill-minority}, {@code kill-all}: {@code kill
 *       -9}.
 *   <li>{@code kill-in-hot-commit}: a node is killed 2 to 30 ms after a hot commit is sent.
 *   <li>{@code kill-in-checkpoint}: large commits fill the log, and a node is killed as soon as it
 *       begins a checkpoint.
 *   <li>{@code kill-in-catch-up}: a node starts on an empty disk, and is killed while it catches
 *       up.
 *   <li>{@code pause-leader}, {@code pause-any}: {@code SIGSTOP} for 1 to 12 s.
 *   <li>{@code cut-leader}, {@code cut-replica}: the node is cut from its peers for 4 to 10 s, the
 *       leader with some of the replicas. Clients still reach it.
 *   <li>{@code cut-one-way}: a node can only hear its peers, or only speak to them.
 *   <li>{@code cut-one-link}: the leader and one follower lose each other, and nothing else.
 *   <li>{@code slow-link}: a node's links to its peers carry 1 to 8 Mbit/s in all, for 8 to 15 s,
 *       while large commits ask for more.
 *   <li>{@code lossy-link}: for as long, 5 to 30% of what a node and its peers write to each other
 *       waits for TCP's timeout.
 *   <li>{@code empty-disk}, {@code old-disk}: a node comes back with no data, or with an earlier
 *       copy.
 *   <li>{@code damaged-disk}: a node comes back with one of its files deleted, cut short, or with a
 *       flipped bit.
 *   <li>{@code old-majority}: a minority stops, the others commit and stop, and one of those gets
 *       an old disk. It and the minority start first.
 *   <li>{@code clock-jump}: a node's time of day moves by 5 s, a minute or 25 hours, either way,
 *       and later moves back.
 *   <li>{@code rolling-restart}: {@code SIGTERM} and a restart for each node in turn.
 *   <li>{@code restart-beside-dead}: a minority is killed, and each other voter must come back from
 *       {@code SIGTERM}. The last then gets the disk on which it stopped, and must wait, unless its
 *       partner has excluded the dead voter.
 *   <li>{@code change-voters}: a voter is removed from the cluster, restarted with or without its
 *       data, and added again.
 *   <li>{@code churn}: five or more random changes of the voters, as far as the limits allow, with
 *       a checkpoint about every 10 s. During each, a minority comes back on its own disks, on
 *       empty ones, or on old ones from any earlier membership.
 *   <li>{@code chaos}: 30 kills, pauses, one-way cuts, broken connections and emptied disks (of one
 *       node), each before the last is over.
 *   <li>{@code stall}: a tenth of the consoles, each with 25 members or more, stop reading for
 *       {@code --overload-seconds}.
 *   <li>{@code surge}: ten times the rate of commits, for as long. A writer with 20,000 unanswered
 *       skips its turns.
 * </ul>
 *
 * <p>More are made only if {@code --faults} names them:
 *
 * <ul>
 *   <li>{@code firewall-leader}: no peer can dial the leader, while the connections that it dials
 *       itself still work. Clients still reach it.
 *   <li>{@code freeze-leader-disk}: the leader's file system takes no writes, as under {@code
 *       fsfreeze}.
 *   <li>{@code swap-addresses}: all nodes are killed, and start again at new IP addresses. Each
 *       former address now leads to another node, and the names follow 3 to 6 s later.
 *   <li>{@code crowd}: a surge, during which three times as many consoles join, each with 25
 *       members or more. All must be live again afterwards. Only a node with over 100 groups and
 *       too few cores sheds any.
 *   <li>{@code redefine}: as many consoles again join by name, and every name is then given another
 *       text with the same meaning, five times.
 *   <li>{@code shed}: 160 consoles join for each node. Their pushes are tiny, but their views grow
 *       dearer until nodes have ended a tenth of them. The views then become cheap, and all must be
 *       live again.
 *   <li>{@code crash-beside-absent}: a voter is killed, stopped, paused or cut off. Others then
 *       crash in turn, the last as it returns, and must come back on their own, empty or old disks.
 *   <li>{@code write-off}: all nodes are killed, and a minority stays down. The rest must wait
 *       until those are written off. Of five voters, one may be on an old or empty disk.
 *   <li>{@code replace-by-standby}: a standby must replace a voter that is out of reach, though it
 *       or another voter crashes at some step. The replaced one returns, all nodes are killed, and
 *       one may get a disk from before the change.
 *   <li>{@code kill-zone}, {@code pause-zone}: nodes and consoles get three zones, and the leader's
 *       is lost. Its consoles must be served elsewhere, and then come back.
 * </ul>
 *
 * <p>In the first two of those, another voter must lead within 30 s, and then every other node must
 * be ready and apply new commits while the fault lasts. If not, {@code NODES_RECOVER} is broken.
 *
 * <p>In a run with {@code freeze-leader-disk}, each node keeps its data in an ext4 image of its
 * own, {@code node-N.volume.img}, which the suite mounts through a loop device. A garbage
 * collection on a frozen file system may pause the whole node, which is an easier fault. To make
 * collections rare, use a light load and a large young generation: {@code --rate 40 --consoles 10
 * --java-options='-Xmx1g -Xmn600m'}.
 *
 * <p>Cuts are made by TCP proxies between the nodes. Bytes wait in them and arrive late, as after
 * lost packets.
 */
@NullMarked
package dev.abreast.faults.cluster;

import org.jspecify.annotations.NullMarked;
