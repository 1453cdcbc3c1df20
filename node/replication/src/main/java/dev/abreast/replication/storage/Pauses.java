package dev.abreast.replication.storage;

import static java.util.Comparator.comparingDouble;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The spans of commit time in which a voter's history has no commit. A voter that is put back to a
 * snapshot gets one that covers all that it has lost. So a replica whose last commit lies in a
 * pause has another history, and that shows long after the blocks to compare it with are gone.
 *
 * <p>Commit times never fall, so a pause is proof whatever the clocks did. Any thread may call it.
 */
public final class Pauses {
  static final int MOST = 4096;

  /** No voter is put back and takes commits again sooner than this. */
  private static final long LEAST_MILLIS = 1_000;

  private static final FileFormat FORMAT = new FileFormat(0x41425053, 1);
  private static final Logger LOG = LoggerFactory.getLogger(Pauses.class);

  /** From the time of the commit before each pause to that of the one after it. */
  private final NavigableMap<Long, Long> spans = new TreeMap<>();

  private final Path file;

  /** A node needs none to run, so a file that can't be read counts as empty. */
  Pauses(Path file) {
    this.file = file;
    try {
      ByteBuffer pairs = FORMAT.readBody(file);
      while (pairs.hasRemaining()) {
        spans.put(pairs.getLong(), pairs.getLong());
      }
    } catch (NoSuchFileException e) {
      LOG.debug("No checkpoint has saved any pauses", e);
    } catch (IOException e) {
      LOG.warn("{}. A replica that is far behind may differ unnoticed.", e.getMessage());
    }
  }

  /** To be called before a checkpoint takes the place of the log, whose replay finds them again. */
  public void save() throws IOException {
    Disk.replace(file, encode());
  }

  /** Notes the times of two blocks in a row. */
  public synchronized void note(long beforeMillis, long afterMillis) {
    // A recovery may have dropped the commit that ended it.
    if (covers(afterMillis)) {
      spans.remove(spans.lowerKey(afterMillis));
    }
    if (afterMillis - beforeMillis >= LEAST_MILLIS) {
      spans.put(beforeMillis, afterMillis);
    }
    if (spans.size() > MOST) {
      spans.remove(shortestForItsAge());
    }
  }

  /** Whether the history is known to have no commit of this time. */
  public synchronized boolean covers(long timeMillis) {
    Map.Entry<Long, Long> last = spans.lowerEntry(timeMillis);
    return last != null && timeMillis < last.getValue();
  }

  private long shortestForItsAge() {
    double now = spans.lastEntry().getValue();
    return Collections.min(
            spans.entrySet(),
            comparingDouble(span -> (span.getValue() - span.getKey()) / (now - span.getKey())))
        .getKey();
  }

  private synchronized ByteBuffer encode() {
    ByteBuffer pairs = ByteBuffer.allocate(spans.size() * 2 * Long.BYTES);
    spans.forEach((from, to) -> pairs.putLong(from).putLong(to));
    return FORMAT.withBody(pairs.flip());
  }
}
