package dev.abreast.replication.voter;

import dev.abreast.graph.CommitFormat;
import dev.abreast.replication.raft.SetAside;
import dev.abreast.replication.storage.DataFolder;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The log of a stopped voter, for an operator who must {@linkplain SetAside set an entry aside}.
 */
public final class StoppedLog implements Closeable {
  private final GraphMachine machine = GraphMachine.offline();
  private final SetAside log;

  /**
   * An entry, in an operator's terms.
   *
   * @param writers the names that its commits give, which may send them again
   */
  public record Summary(long index, int commits, List<String> writers) {}

  public StoppedLog(DataFolder folder) throws IOException {
    log = new SetAside(folder, machine);
  }

  /** The first entry that this voter has certainly not applied, or null if there is none. */
  public @Nullable Summary firstUnapplied() throws IOException {
    for (long index = log.appliedIndex() + 1; index <= log.lastIndex(); index++) {
      ByteBuffer bytes = log.entry(index);
      if (bytes != null) {
        List<byte[]> commits = Entry.decode(bytes).commits();
        List<String> writers =
            commits.stream()
                .map(CommitFormat::writerOf)
                .filter(Objects::nonNull)
                .distinct()
                .toList();
        return new Summary(index, commits.size(), writers);
      }
    }
    return null;
  }

  /** As {@link SetAside#mark}. */
  public @Nullable Path setAside(long index, boolean acceptLoss) throws IOException {
    return log.mark(index, acceptLoss);
  }

  @Override
  public void close() throws IOException {
    log.close();
    machine.close();
  }
}
