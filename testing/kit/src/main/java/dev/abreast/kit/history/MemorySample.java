package dev.abreast.kit.history;

/** The memory that one process of a node holds on to. */
public record MemorySample(String process, long bytes) {
  public static MemorySample parse(String text) {
    int space = text.indexOf(' ');
    return new MemorySample(text.substring(0, space), Long.parseLong(text.substring(space + 1)));
  }

  /** As the record keeps it. */
  @Override
  public String toString() {
    return process + " " + bytes;
  }
}
