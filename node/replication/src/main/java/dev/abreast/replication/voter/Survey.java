package dev.abreast.replication.voter;

import java.util.List;
import java.util.stream.Stream;

/**
 * What some folders turned out to hold.
 *
 * @param histories those of the folders that have a commit to recover
 * @param empty a sentence for each that has none
 * @param unreadable a sentence for each kept folder that can't be read, and so may hold anything
 */
public record Survey(List<History> histories, List<String> empty, List<String> unreadable) {
  /** Checks the parts, which may come from a file. */
  public Survey {
    histories = List.copyOf(histories);
    empty = List.copyOf(empty);
    unreadable = List.copyOf(unreadable);
  }

  /** The same, with each folder marked as being elsewhere. */
  public Survey from(String source) {
    String mark = source + ":";
    return new Survey(
        histories.stream().map(history -> history.named(mark + history.name())).toList(),
        empty.stream().map(mark::concat).toList(),
        unreadable.stream().map(mark::concat).toList());
  }

  /** This survey, followed by another. */
  public Survey plus(Survey other) {
    return new Survey(
        join(histories, other.histories),
        join(empty, other.empty),
        join(unreadable, other.unreadable));
  }

  private static <T> List<T> join(List<T> first, List<T> more) {
    return Stream.concat(first.stream(), more.stream()).toList();
  }
}
