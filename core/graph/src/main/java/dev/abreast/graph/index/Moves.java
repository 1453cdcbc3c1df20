package dev.abreast.graph.index;

import dev.abreast.graph.memory.Memory;
import dev.abreast.graph.memory.PagedLog;
import dev.abreast.graph.tree.TreeNode;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import org.jspecify.annotations.Nullable;

/** A queue, off the heap, of what the open step has left to do in one index. */
final class Moves {
  private static final long NO_ENTRY = -1;
  private static final int KEPT_ROOM = 16;

  // A move is its subject, and then either NO_ENTRY or a key's length over its vertex, and the key.
  private final PagedLog log;
  private final LongOpenHashSet subjects = new LongOpenHashSet(KEPT_ROOM);
  private long next;

  Moves(Memory memory) {
    log = new PagedLog(memory);
  }

  /** Remembers a vertex or an edge, and returns false if it did so already. */
  boolean remember(long subject) {
    return subjects.add(subject);
  }

  void forgetSubjects() {
    subjects.clear();
    subjects.trim(KEPT_ROOM);
  }

  /** Adds the move of a vertex or an edge, with the entry that it leaves. */
  void add(long subject, @Nullable IndexEntry from) {
    log.append(subject);
    log.append(from == null ? NO_ENTRY : TreeNode.key(from.key.length, from.vertex));
    if (from != null) {
      log.append(from.key.data, 0, from.key.length);
    }
  }

  long bytes() {
    return log.head() - next;
  }

  /** The memory that they take, which is a whole page for even one. */
  long heldBytes() {
    return Math.ceilDiv(bytes(), Memory.PAGE_BYTES) * Memory.PAGE_BYTES;
  }

  /** The place after the last move so far. */
  long end() {
    return log.head();
  }

  boolean hasAnyBefore(long place) {
    return next < place;
  }

  void skipAll() {
    next = log.head();
    log.dropBefore(next);
  }

  long firstSubject() {
    return log.get(next);
  }

  /** Removes the first move, and returns the entry that it leaves, if it has one. */
  @Nullable IndexEntry removeFirst(IndexEntry out) {
    long details = log.get(next + Long.BYTES);
    next += 2 * Long.BYTES;
    if (details != NO_ENTRY) {
      log.read(next, TreeNode.high(details), out.key.clear());
      out.vertex = (int) details;
      next += PagedLog.padded(out.key.length);
    }
    log.dropBefore(next);
    return details == NO_ENTRY ? null : out;
  }

  /** Empties it, and gives its memory back. */
  void discard() {
    log.dropAll();
    next = log.head();
  }
}
