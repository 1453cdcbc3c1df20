package dev.abreast.graph.apply;

import dev.abreast.graph.layout.Names;
import dev.abreast.graph.layout.Properties;
import dev.abreast.graph.layout.Values;
import dev.abreast.graph.memory.Bytes;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The values that a guard asks of an edge, decoded once for a whole search. Comparing an edge with
 * them costs about their own length, however long the edge's values are.
 */
final class WantedValues {
  private static final int VALUES_PER_WEIGHT = 8;
  private static final int BYTES_PER_WEIGHT = 1024;

  /** An equal value is at most this many times as long: 1.0 takes more room than 1. */
  private static final int MOST_SWELLING = 16;

  private record Wanted(Names.@Nullable Entry name, @Nullable Object value, int bytes) {}

  private final List<Wanted> all = new ArrayList<>();
  private int bytes;

  /** Takes the values that the commit is about to read. The commit stays where it is. */
  WantedValues(EncodedCommit commit, Names names) {
    Bytes in = commit.in;
    int start = in.at;
    for (int count = in.readVarint(); count > 0; count--) {
      int from = in.at;
      int place = in.readVarint() >>> 1;
      int tag = in.readByte();
      Object value = tag == Values.NULL ? null : Values.read(tag, in);
      int length = in.at - from;
      all.add(new Wanted(commit.find(place, names), value, length));
      bytes += length;
    }
    in.seek(start);
  }

  /** How many edges one comparison counts as. */
  int weight() {
    return 1 + all.size() / VALUES_PER_WEIGHT + bytes / BYTES_PER_WEIGHT;
  }

  /** Whether a stored value's length shows that it equals none that takes so many bytes. */
  static boolean isTooLong(Properties properties, Names.Entry name, int wantedBytes) {
    return properties.lengthApart(name.number) > MOST_SWELLING * wantedBytes;
  }

  boolean areIn(Properties properties) {
    for (Wanted wanted : all) {
      Object stored = null;
      if (wanted.name != null) {
        if (isTooLong(properties, wanted.name, wanted.bytes)) {
          return false;
        }
        stored = properties.get(wanted.name.number);
      }
      if (stored == null ? wanted.value != null : !Values.equal(stored, wanted.value)) {
        return false;
      }
    }
    return true;
  }
}
