package dev.abreast.view.operator.reduce;

import dev.abreast.view.operator.Run;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The groups that change in one advance, of which it stands on one. Their accumulators' words are
 * unpacked for as long as they are open, since most get several rows.
 */
final class OpenGroups {
  private final Groups groups;
  private final int words;

  /** For each: its number, or the complement of that if it is new, and then its words. */
  private long[] facts;

  /** The first that is still open, and the position after the last. */
  private int head;

  private int tail;

  /** The one that it stands on, and where its facts begin. */
  private int number;

  private int at;

  OpenGroups(Groups groups, int words) {
    this.groups = groups;
    this.words = words;
    this.facts = new long[1 + words];
  }

  boolean isEmpty() {
    return head == tail;
  }

  /** Stands on a group, and returns whether it had to open it. */
  boolean standOn(Run run, int group, boolean isNew) {
    number = group;
    int place = isNew ? 0 : (int) groups.word(group, Groups.PLACE);
    if (place != 0) {
      at = (place - 1) * (1 + words);
      return false;
    }
    at = Math.multiplyExact(tail++, 1 + words);
    if (at == facts.length) {
      facts = Arrays.copyOf(facts, Math.multiplyExact(tail + 1 + tail / 2, 1 + words));
    }
    facts[at] = isNew ? ~group : group;
    for (int word = 0; word < words; word++) {
      facts[at + 1 + word] = isNew ? 0 : groups.word(group, Groups.FIRST_WORD + word);
    }
    // With no words, there is nothing to find at its place.
    groups.setWord(group, Groups.PLACE, words == 0 ? 1 : tail);
    run.hold((long) Long.BYTES * words);
    return true;
  }

  /** Stands on the first that is open, and returns whether that is new. */
  boolean standOnFirst() {
    at = head * (1 + words);
    number = (int) (facts[at] < 0 ? ~facts[at] : facts[at]);
    return facts[at] < 0;
  }

  /** Closes the first, which it stands on, and removes it if it has no rows. */
  void close(Run run) {
    run.hold((long) -Long.BYTES * words);
    if (groups.isEmpty(number)) {
      groups.remove(number);
    } else {
      groups.setWord(number, Groups.PLACE, 0);
      for (int word = 0; word < words; word++) {
        groups.setWord(number, Groups.FIRST_WORD + word, word(word));
      }
    }
    if (++head == tail) {
      head = 0;
      tail = 0;
    }
  }

  int number() {
    return number;
  }

  long word(int word) {
    return facts[at + 1 + word];
  }

  void setWord(int word, long value) {
    facts[at + 1 + word] = value;
  }

  /** Throws an {@link ArithmeticException} if the sum overflows. */
  void addToWord(int word, long change) {
    setWord(word, Math.addExact(word(word), change));
  }

  @Nullable Object state(int aggregate) {
    return groups.state(number, aggregate);
  }

  void setState(int aggregate, @Nullable Object state) {
    groups.setState(number, aggregate, state);
  }

  /** The values of all DISTINCT aggregates, each owned by its {@link #placeOf}. */
  Variants distinct() {
    return groups.distinct();
  }

  /** A number for one of this group's aggregates. */
  long placeOf(int aggregate) {
    return groups.placeOf(number, aggregate);
  }
}
