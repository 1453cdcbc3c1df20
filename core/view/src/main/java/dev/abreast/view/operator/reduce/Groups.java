package dev.abreast.view.operator.reduce;

import static java.util.Objects.requireNonNull;

import dev.abreast.cypher.value.ExactSum;
import dev.abreast.view.operator.Run;
import dev.abreast.view.row.SortedBag;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The groups of one {@link Reduce}, of which it <b>stands on</b> one. Most of what their {@link
 * Accumulator}s keep is words of the table, and the rest is attached. Both are unpacked for as long
 * as a group is <b>open</b>, since most that change get several rows.
 */
final class Groups extends Variants {
  /** The word that says where a group is among those that are open, plus 1. */
  private static final int OPEN = WORDS;

  /** The first word of the first accumulator. */
  private static final int FIRST_WORD = OPEN + 1;

  private static final @Nullable Object[] NO_STATES = {};

  private final ReduceStep step;
  private final int words;
  private final int aggregates;

  /** For each that is open: its number, or the complement of that if it is new, and its words. */
  private long[] facts;

  /** For each that is open and each aggregate, what has been made of its attachment. */
  private @Nullable Object[] states = NO_STATES;

  /** The first that is still open, and the position after the last. */
  private int head;

  private int tail;

  /** The one that it stands on: its number, its position, and where its words begin. */
  private int current;

  private int position;
  private int at;

  private @Nullable Variants distinct;

  /** All sums are done in one object, for as long as that fits its words. */
  private @Nullable ExactSum sum;

  Groups(Run run, ReduceStep step) {
    super(
        run.state,
        requireNonNull(step.groups),
        step.group.length,
        step.accumulators.length,
        FIRST_WORD + step.words);
    this.step = step;
    words = step.words;
    aggregates = step.accumulators.length;
    facts = new long[2 * (1 + words)];
  }

  /** The later words of a sum are only for floats. */
  @Override
  protected boolean isRare(int word) {
    for (Accumulator each : step.accumulators) {
      if (word > FIRST_WORD + each.word + ExactSum.INTEGERS
          && word < FIRST_WORD + each.word + each.words()) {
        return true;
      }
    }
    return super.isRare(word);
  }

  boolean hasOpen() {
    return head < tail;
  }

  /** Stands on a group, and returns whether it had to open it. */
  boolean standOn(Run run, int group, boolean isNew) {
    int known = isNew ? 0 : (int) word(group, OPEN);
    stand(group, known != 0 ? known - 1 : tail++);
    if (known != 0) {
      return false;
    }
    if (at > facts.length) {
      facts = Arrays.copyOf(facts, Math.multiplyExact(tail + 4 + tail / 2, 1 + words));
    }
    facts[at - 1] = isNew ? ~group : group;
    for (int word = 0; word < words; word++) {
      facts[at + word] = isNew ? 0 : word(group, FIRST_WORD + word);
    }
    // With no aggregates, there is nothing to find at its position.
    setWord(group, OPEN, aggregates == 0 ? 1 : tail);
    run.hold((long) Long.BYTES * words);
    return true;
  }

  /** Stands on the first that is open, and returns whether that is new. */
  boolean standOnFirst() {
    long fact = facts[head * (1 + words)];
    stand((int) (fact < 0 ? ~fact : fact), head);
    return fact < 0;
  }

  /** Closes the first, which it stands on, and removes it if it has no rows. */
  void close(Run run) {
    run.hold((long) -Long.BYTES * words);
    for (int i = 0; i < aggregates && position * aggregates < states.length; i++) {
      Object state = states[position * aggregates + i];
      if (state != null) {
        states[position * aggregates + i] = null;
        Object kept = step.accumulators[i].close(run, this, state);
        if (!(kept instanceof byte[] && state instanceof SortedBag bag && bag.isAsRestored())) {
          attach(current, step.group.length + i, kept);
        }
      }
    }
    if (isEmpty(current)) {
      remove(current);
    } else {
      setWord(current, OPEN, 0);
      for (int word = 0; word < words; word++) {
        setWord(current, FIRST_WORD + word, facts[at + word]);
      }
    }
    if (++head == tail) {
      head = 0;
      tail = 0;
    }
  }

  /** The number of the one that it stands on, which the methods below are about. */
  int current() {
    return current;
  }

  long word(int word) {
    return facts[at + word];
  }

  void setWord(int word, long value) {
    facts[at + word] = value;
  }

  /** Throws an {@link ArithmeticException} if the sum overflows. */
  void addToWord(int word, long change) {
    setWord(word, Math.addExact(word(word), change));
  }

  /** The sum whose words begin here, until the next is asked for. */
  ExactSum sumAt(int word) {
    // Reading a sum may have left it with more than words.
    sum = sum == null || !sum.fitsWords() ? new ExactSum() : sum;
    sum.readWords(facts, at + word);
    return sum;
  }

  /** Takes a sum as its words. If they can't hold it, it returns false and the caller keeps it. */
  boolean takeSum(ExactSum changed, int word) {
    boolean fits = changed.fitsWords();
    if (fits) {
      changed.writeWords(facts, at + word);
    } else {
      sum = null;
    }
    return fits;
  }

  /** What an aggregate left when the group was last closed. */
  @Nullable Object attachment(int aggregate) {
    return get(current, step.group.length + aggregate);
  }

  /** What an aggregate has set since the group was opened, and will be asked to close. */
  @Nullable Object state(int aggregate) {
    long index = (long) position * aggregates + aggregate;
    return index < states.length ? states[(int) index] : null;
  }

  void setState(int aggregate, Object state) {
    int end = Math.multiplyExact(position + 1, aggregates);
    if (end > states.length) {
      states = Arrays.copyOf(states, Math.addExact(end, (1 + position / 2) * aggregates));
    }
    states[end - aggregates + aggregate] = state;
  }

  /** The values of all DISTINCT aggregates, each owned by its {@link #ownerOf}. */
  Variants distinct(Run run) {
    if (distinct == null) {
      distinct = new Variants(run.state, requireNonNull(step.distinct), 1, 0, WORDS);
    }
    return distinct;
  }

  /** A number for one of the group's aggregates. */
  long ownerOf(int aggregate) {
    return (long) current * aggregates + aggregate;
  }

  private void stand(int group, int among) {
    current = group;
    position = among;
    at = Math.multiplyExact(among, 1 + words) + 1;
  }
}
