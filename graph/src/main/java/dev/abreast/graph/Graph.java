package dev.abreast.graph;

import dev.abreast.model.Commit;
import dev.abreast.model.Outcome;
import java.io.IOException;
import java.nio.channels.ReadableByteChannel;
import java.util.List;

/**
 * The graph with its recent history. Any thread may call any method. Those that write take turns on
 * one lock; those that read never wait.
 */
@SuppressWarnings("DoNotCallSuggester") // The bodies come with the store.
public final class Graph implements AutoCloseable {
  /** An empty graph at revision 0, with the default history. */
  public Graph() {
    this(GraphOptions.DEFAULT);
  }

  public Graph(GraphOptions options) {}

  /**
   * Loads a checkpoint from a blocking channel, and reads no byte past its end.
   *
   * @throws IOException also if the checkpoint is damaged, cut short or of another version
   */
  public static Graph read(ReadableByteChannel channel, GraphOptions options) throws IOException {
    throw new UnsupportedOperationException();
  }

  /**
   * Applies one log entry, on a voter. The result depends only on the entries so far.
   *
   * @param commits each from {@link CommitCodec#encode}
   */
  public Applied apply(long leaderTimeMillis, List<byte[]> commits) {
    throw new UnsupportedOperationException();
  }

  /** Applies a log entry of one commit. */
  public Outcome apply(long leaderTimeMillis, Commit commit) {
    return apply(leaderTimeMillis, List.of(CommitCodec.encode(commit))).outcomes().getFirst();
  }

  /**
   * Applies a block, on a replica.
   *
   * @throws dev.abreast.model.BrokenInvariant unless the block {@linkplain Block#follows follows}
   *     the head and has the effect that it had on the voters; nothing of it is published then
   */
  public void replay(Block block) {
    throw new UnsupportedOperationException();
  }

  /** The end of the last whole block. */
  public Head head() {
    throw new UnsupportedOperationException();
  }

  /** The newest revision that can be read. */
  public long revision() {
    return head().revision();
  }

  /** The oldest revision that can be read. */
  public long oldestRevision() {
    throw new UnsupportedOperationException();
  }

  /**
   * The graph at a revision up to {@link #revision}. It costs one small object.
   *
   * @throws dev.abreast.model.AbreastException {@code compacted} if it has left history
   */
  public Snapshot pin(long revision) {
    throw new UnsupportedOperationException();
  }

  /** The graph at its newest revision. */
  public Snapshot pinNewest() {
    throw new UnsupportedOperationException();
  }

  /**
   * Reports the keys touched by the revisions after {@code after}, up to and with {@code upTo}.
   *
   * @throws dev.abreast.model.AbreastException {@code compacted} if {@code after} has left history,
   *     which may happen part of the way through
   */
  public void changes(long after, long upTo, KeyVisitor visitor) {
    throw new UnsupportedOperationException();
  }

  /**
   * Builds one slice of a property index, holding up commits for well under a millisecond. Call it
   * until it returns true: the newest revision and all later ones then {@linkplain
   * Snapshot#hasIndex have the index}.
   */
  public boolean buildIndex(Name label, Name property) {
    throw new UnsupportedOperationException();
  }

  /**
   * Marks the present state for a checkpoint, at once. Several may be open.
   *
   * @param withRetries whether to include the retry table, which a voter needs, and a replica or a
   *     backup does not
   */
  public Checkpoint checkpoint(boolean withRetries) {
    throw new UnsupportedOperationException();
  }

  public GraphStats stats() {
    throw new UnsupportedOperationException();
  }

  /**
   * Gives the memory back now, not when the graph is collected. Reads that race with this are safe,
   * and throw {@code compacted}.
   */
  @Override
  public void close() {}
}
