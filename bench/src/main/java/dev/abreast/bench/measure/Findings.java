package dev.abreast.bench.measure;

import java.util.ArrayList;
import java.util.List;

/** Counts faults of one kind, and keeps the first few in words. Any thread may call it. */
public final class Findings {
  private static final int EXAMPLES = 10;

  private final List<String> examples = new ArrayList<>();
  private long count;

  public synchronized void add(String description) {
    if (count++ < EXAMPLES) {
      examples.add(description);
    }
  }

  public synchronized long count() {
    return count;
  }

  public synchronized List<String> examples() {
    return List.copyOf(examples);
  }
}
