package dev.abreast.graph.apply;

import dev.abreast.graph.memory.Bytes;
import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;

/**
 * An amount for each of the subjects that have most, in bounded room. When there are too many, all
 * lose as much as the smallest has (the method of Misra and Gries). So an amount is never too high,
 * and is too low by at most a 256th of all that was added.
 */
final class SubjectTally {
  private static final int MOST_SUBJECTS = 256;

  private final Map<Long, Long> amounts = new TreeMap<>();

  long of(long subject) {
    return amounts.getOrDefault(subject, 0L);
  }

  int size() {
    return amounts.size();
  }

  /** It must not be empty. */
  long smallest() {
    return Collections.min(amounts.values());
  }

  /** The largest amount of any other subject, or 0. */
  long largestBesides(long subject) {
    long largest = 0;
    for (Map.Entry<Long, Long> each : amounts.entrySet()) {
      largest = each.getKey() == subject ? largest : Math.max(largest, each.getValue());
    }
    return largest;
  }

  void add(long subject, long amount) {
    if (amount > 0) {
      amounts.merge(subject, amount, Long::sum);
      if (size() > MOST_SUBJECTS) {
        takeFromEach(smallest());
      }
    }
  }

  void takeFromEach(long amount) {
    amounts.replaceAll((_, held) -> held - amount);
    amounts.values().removeIf(left -> left <= 0);
  }

  void write(Bytes out) {
    out.writeVarint(size());
    amounts.forEach((subject, amount) -> out.writeLong(subject).writeLong(amount));
  }

  void read(Bytes in) {
    for (int count = in.readVarint(); count > 0; count--) {
      amounts.put(in.readLong(), in.readLong());
    }
  }
}
