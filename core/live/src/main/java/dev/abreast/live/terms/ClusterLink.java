package dev.abreast.live.terms;

import dev.abreast.model.Failure;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/** What the engine needs from replication. Any thread may call any method, and none blocks. */
public interface ClusterLink {
  /** The id of the cluster whose history the graph holds. */
  String clusterId();

  /**
   * Finds a revision that covers every commit acknowledged anywhere before this call. Exactly one
   * callback runs, on any thread, in bounded time. The node need not have applied that revision.
   *
   * @param waitMillis how long the read may wait for this node to receive that revision
   */
  void confirm(long waitMillis, LongConsumer confirmed, Consumer<Failure> failed);

  /** How old the newest confirmation is whose revision this node has applied. */
  long lagMillis();

  /** How long this node has had no word from a leader that a quorum confirms. */
  long silenceMillis();

  /** The Unix time that a commit would get now, given what this node's own clock says. */
  default long clockMillis(long ownMillis) {
    return ownMillis;
  }

  /** Asks the cluster for a commit with no changes. The engine asks again if none comes. */
  void requestEmptyCommit();

  /** URLs of nodes to try when this one refuses, best first. */
  default List<String> otherNodes() {
    return List.of();
  }
}
