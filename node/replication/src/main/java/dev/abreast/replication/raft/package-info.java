/**
 * A replicated log: SOFAJRaft's core on our own transport and files. No JRaft type leaves this
 * package.
 *
 * <p>No voter can tell that its disk is old, so every start is suspect. A voter reads its folder
 * ({@code RaftDisk}), learns from the others a term and a floor that cover whatever it may have
 * promised before ({@code Admission}), and only then starts JRaft ({@code RunningRaft}). Until its
 * log reaches the floor it backs no candidate below it. A damaged file is handled as an old disk:
 * what can't be read is dropped, and comes back from the leader. {@code testing/spec/} models these
 * rules. After a clean stop, a {@code StopToken} spares the voter from asking all the others. A
 * {@code GrowthCheck} ends an only voter that the cluster has outgrown, and a {@code Witness} one
 * whose log replays otherwise than it first applied.
 *
 * <p>{@code Exchange} carries JRaft's messages and refuses those that break these rules. {@code
 * JraftOverrides} lists every message that we forge or alter.
 */
@NullMarked
package dev.abreast.replication.raft;

import org.jspecify.annotations.NullMarked;
