package dev.abreast.transfer;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.HashMap;
import java.util.Map;

/** The rows of a table of vertices that are left out, along with their foreign keys. */
final class SkippedRows {
  private final Map<TextFile, LongSet> lines = new HashMap<>();

  void add(Row row) {
    lines.computeIfAbsent(row.file(), _ -> new LongOpenHashSet()).add(row.line());
  }

  boolean contains(Row row) {
    return !lines.isEmpty() && lines.getOrDefault(row.file(), LongSet.of()).contains(row.line());
  }
}
