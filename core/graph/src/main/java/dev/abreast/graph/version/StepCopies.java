package dev.abreast.graph.version;

import dev.abreast.graph.memory.Bytes;
import dev.abreast.graph.memory.Memory;
import dev.abreast.graph.memory.PagedLog;
import dev.abreast.graph.tree.TreeNode;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;

/** Old values of cells that no reader needs, kept only so that the step can be taken back. */
final class StepCopies {
  // A copy is its table over its cell, its length, and the value.
  private static final int LENGTH_AT = 8;
  private static final int VALUE_AT = 16;

  private final Memory memory;
  private final PagedLog log;
  private final LongOpenHashSet copied = new LongOpenHashSet();
  private final Bytes value = new Bytes();
  private long first;

  StepCopies(Memory memory) {
    this.memory = memory;
    log = new PagedLog(memory);
  }

  /** Copies the value at {@code address}, unless the cell has a copy. */
  void save(int table, int cell, long address, int length) {
    if (copied.add(TreeNode.key(table, cell))) {
      log.append(TreeNode.key(table, cell));
      log.append(length);
      memory.read(address, length, value.clear());
      log.append(value.data, 0, length);
    }
  }

  void forEach(UndoLog.OldValues visitor) {
    for (long at = first; at < log.head(); at += VALUE_AT + PagedLog.padded(value.length)) {
      log.read(at + VALUE_AT, (int) log.get(at + LENGTH_AT), value.clear());
      visitor.accept(TreeNode.high(log.get(at)), (int) log.get(at), value);
    }
  }

  void clear() {
    if (first != log.head()) {
      first = log.head();
      log.dropBefore(first);
      copied.clear();
      copied.trim();
    }
  }
}
