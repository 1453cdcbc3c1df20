package dev.abreast.graph.apply;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.abreast.graph.layout.Entities;
import dev.abreast.graph.layout.Entity;
import dev.abreast.graph.memory.Bytes;
import dev.abreast.graph.memory.CacheWarmer;
import dev.abreast.graph.memory.HashIndex;
import dev.abreast.graph.memory.Memory;
import dev.abreast.graph.memory.PagedLog;
import dev.abreast.graph.store.Store;
import dev.abreast.graph.tree.Node;
import dev.abreast.graph.version.Cells;
import dev.abreast.graph.version.UndoLog;
import dev.abreast.model.Committed;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import dev.abreast.model.Outcome;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Remembers the outcome of each commit that has a writer and a seq, off-heap. Its answers depend on
 * the log alone.
 *
 * <p>Outcomes queue in a log, and leave it after a minute. What is left of them is the highest seq
 * that each writer has had forgotten, for a day. Both run on an age that follows the leader's clock
 * by at most a second an entry, so that one wrong clock can't empty the table.
 */
public final class RetryTable {
  private static final long MAX_AGEING_MILLIS = 1000;

  /** A minute, and slack for a commit's way to the log and for clocks that jump. */
  private static final long OUTCOME_MILLIS = 65_000;

  /** A writer's last activity is updated only this often. */
  private static final long ACTIVITY_MILLIS = 60_000;

  private static final long WRITER_MILLIS = 24 * 3_600_000L + 2 * ACTIVITY_MILLIS;
  private static final int WRITERS_SWEPT_PER_COMMIT = 2;

  /** About 100 million outcomes. The index can tell apart positions in twice this. */
  private static final long MAX_BYTES = 1L << 32;

  private static final int PLACE_MASK = (1 << 30) - 1;

  // An outcome is five longs: the key's hash and the writer; the seq; the commit's hash, over the
  // low bits of the age; the revision, over the message's length; and either the time, or index and
  // code. A failure's message follows.
  private static final int KEY_AT = 0;
  private static final int SEQ_AT = 8;
  private static final int HASH_AND_AGE_AT = 16;
  private static final int REVISION_AND_LENGTH_AT = 24;
  private static final int DETAIL_AT = 32;
  private static final int MESSAGE_AT = 40;
  private static final long AGE_MASK = (1 << 17) - 1;
  private static final int LENGTH_BITS = 14;

  private static final int FORGOTTEN_AT_ONCE = 128;

  /** The codes as outcomes number them. This is a stored format: only append. */
  private static final List<ErrorCode> CODES =
      List.of(
          ErrorCode.GUARD_FAILED,
          ErrorCode.MISSING_VERTEX,
          ErrorCode.BAD_VALUE,
          ErrorCode.TOO_LARGE,
          ErrorCode.EXPIRED);

  // A writer's body.
  private static final int ACTIVE_AT = 0;
  private static final int FORGOTTEN_AT = 8;
  private static final long NOTHING_FORGOTTEN = Long.MIN_VALUE;

  public final Entities writers;
  public final PagedLog outcomes;

  private final UndoLog undo;
  private final HashIndex index;
  private final Memory memory;
  private final CacheWarmer warmer = new CacheWarmer();
  private final Bytes identity = new Bytes();
  private final Entity writer = new Entity();

  private long ageMillis;
  private long leaderTimeMillis;
  private long tail;
  private long size;
  private int nextToSweep;

  /** The writer of the commit that was last looked up. */
  private int currentWriter;

  public RetryTable(Store store, long ageMillis, long leaderTimeMillis) {
    this.ageMillis = ageMillis;
    this.leaderTimeMillis = leaderTimeMillis;
    undo = store.undo;
    memory = store.memory;
    writers = store.newEntities(Cells.WRITERS, 0);
    outcomes = new PagedLog(store.memory);
    index = new HashIndex(store.memory, 0);
  }

  public long ageMillis() {
    return ageMillis;
  }

  public long leaderTimeMillis() {
    return leaderTimeMillis;
  }

  /** Where the oldest outcome starts. */
  public long tail() {
    return tail;
  }

  public long size() {
    return size;
  }

  /** Lets time pass, before a log entry with this many commits. */
  void age(long entryTimeMillis, int commits) {
    ageMillis += Math.clamp(entryTimeMillis - leaderTimeMillis, 0, MAX_AGEING_MILLIS);
    leaderTimeMillis = entryTimeMillis;
    undo.beginStep();
    while (isDue(tail)) {
      long end = tail;
      for (int i = 0; i < FORGOTTEN_AT_ONCE && isDue(end); i++, end = after(end)) {
        index.warm(hashAt(end), warmer);
      }
      warmer.load(memory);
      while (tail < end) {
        forgetOldest();
      }
    }
    outcomes.dropBefore(tail);
    if (ageMillis > WRITER_MILLIS) {
      sweepWriters(commits * WRITERS_SWEPT_PER_COMMIT);
    }
    writers.endStep(true);
  }

  void warm(EncodedCommit commit, CacheWarmer pending) {
    index.warm(commit.keyHash, pending);
  }

  /** The answer that the commit's key already has, or null: then {@link #remember} must follow. */
  @Nullable Outcome lookUp(EncodedCommit commit) {
    currentWriter = activate(commit);
    int found =
        index.find(
            commit.keyHash,
            place ->
                outcomes.get(position(place) + SEQ_AT) == commit.seq
                    && writerOf(position(place)) == currentWriter);
    if (found != 0) {
      return recall(position(found), commit);
    }
    long forgotten = writer.bytes.longAt(writer.body().at + FORGOTTEN_AT);
    if (commit.seq <= forgotten && forgotten != NOTHING_FORGOTTEN) {
      return new Failure(
          ErrorCode.OUTCOME_FORGOTTEN,
          "seq %d is too old to look up: this writer's outcomes up to seq %d have been forgotten"
              .formatted(commit.seq, forgotten));
    }
    if (outcomes.head() - tail > MAX_BYTES) {
      return new Failure(ErrorCode.OVERLOADED, "the table of recent outcomes is full")
          .retryAfter(MAX_AGEING_MILLIS);
    }
    return null;
  }

  void remember(EncodedCommit commit, Outcome outcome) {
    long position = outcomes.head();
    outcomes.append(Node.key(commit.keyHash, currentWriter));
    outcomes.append(commit.seq);
    outcomes.append((commit.contentHash & ~AGE_MASK) | (ageMillis & AGE_MASK));
    switch (outcome) {
      case Committed(long revision, long timeMillis) -> {
        outcomes.append(revision << LENGTH_BITS);
        outcomes.append(timeMillis);
      }
      case Failure failure -> {
        // A message is never empty, and the limits on names and ids keep it short.
        byte[] message = failure.message().getBytes(UTF_8);
        outcomes.append((failure.revision() << LENGTH_BITS) | message.length);
        outcomes.append(Node.key(failure.index(), CODES.indexOf(failure.code())));
        outcomes.append(message, 0, message.length);
      }
    }
    addToIndex(position);
  }

  /** After loading: indexes the outcomes that were appended to the log. */
  public void indexOutcomes() {
    for (long position = tail; position < outcomes.head(); position = after(position)) {
      addToIndex(position);
    }
  }

  private void addToIndex(long position) {
    index.add(hashAt(position), place(position));
    size++;
  }

  private Outcome recall(long position, EncodedCommit commit) {
    if (((outcomes.get(position + HASH_AND_AGE_AT) ^ commit.contentHash) & ~AGE_MASK) != 0) {
      return new Failure(
          ErrorCode.SEQ_REUSED, "this writer has used seq " + commit.seq + " for another commit");
    }
    long revision = outcomes.get(position + REVISION_AND_LENGTH_AT) >> LENGTH_BITS;
    long detail = outcomes.get(position + DETAIL_AT);
    if (messageLength(position) == 0) {
      return new Committed(revision, detail);
    }
    Bytes text = new Bytes();
    outcomes.read(position + MESSAGE_AT, messageLength(position), text);
    String message = new String(text.data, 0, text.length, UTF_8);
    return new Failure(CODES.get((int) detail), message, Node.high(detail), revision, Failure.NONE);
  }

  /**
   * Finds or adds the commit's writer, notes that it is active, and leaves it in {@link #writer}.
   */
  private int activate(EncodedCommit commit) {
    identity.clear().write(commit.in.data, commit.writerFrom, commit.writerTo);
    int cell = writers.find(identity, Cells.NEWEST, writer);
    // When the sweep frees an idle writer differs between nodes, so no answer may depend on it.
    if (cell == 0 || idleMillis() > WRITER_MILLIS) {
      writer.start(identity).writeLong(ageMillis).writeLong(NOTHING_FORGOTTEN);
    } else if (idleMillis() > ACTIVITY_MILLIS) {
      writer.bytes.setLong(writer.body().at + ACTIVE_AT, ageMillis);
    } else {
      return cell;
    }
    undo.beginStep();
    cell = cell != 0 ? cell : writers.add(identity);
    writers.write(cell, writer);
    writers.endStep(true);
    return cell;
  }

  private long idleMillis() {
    return ageMillis - writer.bytes.longAt(writer.body().at + ACTIVE_AT);
  }

  private void forgetOldest() {
    int cell = writerOf(tail);
    long seq = outcomes.get(tail + SEQ_AT);
    int forgottenAt = writers.read(cell, Cells.NEWEST, writer).body().at + FORGOTTEN_AT;
    if (seq > writer.bytes.longAt(forgottenAt)) {
      writer.bytes.setLong(forgottenAt, seq);
      writers.write(cell, writer);
    }
    index.remove(hashAt(tail), place(tail));
    tail = after(tail);
    size--;
  }

  private void sweepWriters(int count) {
    for (int i = 0; i < count; i++) {
      nextToSweep = (nextToSweep + 1) % writers.cells.limit();
      if (writers.read(nextToSweep, Cells.NEWEST, writer).isAlive()
          && idleMillis() > WRITER_MILLIS) {
        writers.release(nextToSweep, writer);
      }
    }
  }

  private int writerOf(long position) {
    return (int) outcomes.get(position + KEY_AT);
  }

  private int messageLength(long position) {
    return (int) outcomes.get(position + REVISION_AND_LENGTH_AT) & ((1 << LENGTH_BITS) - 1);
  }

  private long after(long position) {
    return position + MESSAGE_AT + PagedLog.padded(messageLength(position));
  }

  private int hashAt(long position) {
    return Node.high(outcomes.get(position + KEY_AT));
  }

  /** No outcome gets older than a few bits can tell: each entry forgets all that are due. */
  private boolean isDue(long position) {
    return position < outcomes.head()
        && ((ageMillis - outcomes.get(position + HASH_AND_AGE_AT)) & AGE_MASK) > OUTCOME_MILLIS;
  }

  /** A position, cut down to a positive int for the index. */
  private static int place(long position) {
    return ((int) (position / Long.BYTES) & PLACE_MASK) + 1;
  }

  private long position(int place) {
    return tail + (long) ((place - place(tail)) & PLACE_MASK) * Long.BYTES;
  }
}
