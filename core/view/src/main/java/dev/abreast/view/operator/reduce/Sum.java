package dev.abreast.view.operator.reduce;

import dev.abreast.cypher.ast.Aggregation;
import dev.abreast.cypher.value.ExactSum;
import dev.abreast.view.eval.Registers;
import dev.abreast.view.eval.Tag;
import dev.abreast.view.operator.Run;
import java.util.List;

/**
 * sum() and avg(), and both halves of one that is shared: the making of a part, and the adding up
 * of parts. A group holds the {@linkplain ExactSum.Word words} of an {@link ExactSum}, and gets the
 * object itself only once those are not enough.
 */
final class Sum extends Accumulator {
  private static final int SPILLED_BYTES = 176;
  private static final ExactSum.Word[] WORDS = ExactSum.Word.values();
  private static final int NUMBERS = List.of(WORDS).indexOf(ExactSum.Word.NUMBERS);
  private static final int INTEGERS = List.of(WORDS).indexOf(ExactSum.Word.INTEGERS);

  /** Each thread does its sums in one object, for as long as that fits its words. */
  private static final ThreadLocal<ExactSum> OWN = ThreadLocal.withInitial(ExactSum::new);

  private final Aggregation.Kind kind;
  private final boolean takesParts;

  Sum(Aggregator aggregator, int index, int word) {
    super(aggregator, index, word);
    kind = aggregator.kind();
    takesParts = kind == Aggregation.Kind.SUM_OF_PARTS || kind == Aggregation.Kind.AVG_OF_PARTS;
  }

  @Override
  int words() {
    return WORDS.length;
  }

  @Override
  void add(Run run, Groups groups, int group, int slot, long weight) {
    ExactSum spilled = (ExactSum) groups.state(group, index);
    if (spilled == null
        && run.tag(slot) == Tag.INTEGER
        && addsUp(groups, group, run.bits(slot), weight)) {
      return;
    }
    ExactSum sum = spilled != null ? spilled : load(groups, group);
    if (run.tag(slot) == Tag.FLOAT) {
      sum.addReal(run.real(slot), weight);
    } else if (takesParts) {
      sum.addPart((List<?>) run.object(slot), weight);
    } else {
      sum.add(run.get(slot), weight);
    }
    if (spilled != null) {
      return;
    }
    boolean fits = sum.fitsWords();
    for (int i = 0; i < WORDS.length; i++) {
      groups.setWord(group, word + i, fits ? sum.word(WORDS[i]) : 0);
    }
    if (!fits) {
      OWN.remove();
      groups.setState(group, index, sum);
      run.hold(SPILLED_BYTES);
    }
  }

  @Override
  void read(Run run, Groups groups, int group, Registers target, int slot) {
    ExactSum sum = groups.state(group, index) instanceof ExactSum own ? own : load(groups, group);
    target.set(
        slot,
        switch (kind) {
          case PART_OF_SUM -> sum.isEmpty() ? null : sum.part();
          case AVG, AVG_OF_PARTS -> sum.average();
          default -> sum.sum();
        });
  }

  @Override
  void tidy(Run run, Groups groups, int group) {
    if (groups.state(group, index) instanceof ExactSum spilled && spilled.isEmpty()) {
      groups.setState(group, index, null);
      run.hold(-SPILLED_BYTES);
    }
  }

  /** Adds an integer, unless the sum of integers would overflow. */
  private boolean addsUp(Groups groups, int group, long integer, long weight) {
    try {
      groups.addToWord(group, word + INTEGERS, Math.multiplyExact(integer, weight));
    } catch (ArithmeticException _) {
      return false;
    }
    groups.addToWord(group, word + NUMBERS, weight);
    return true;
  }

  private ExactSum load(Groups groups, int group) {
    ExactSum sum = OWN.get();
    // Reading a sum, or a failure on the way, may have left it with more than words.
    if (!sum.fitsWords()) {
      sum = new ExactSum();
      OWN.set(sum);
    }
    for (int i = 0; i < WORDS.length; i++) {
      sum.setWord(WORDS[i], groups.word(group, word + i));
    }
    return sum;
  }
}
