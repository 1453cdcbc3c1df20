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
  void add(Run run, OpenGroups group, int slot, long weight) {
    ExactSum spilled = (ExactSum) group.state(index);
    if (spilled == null && run.tag(slot) == Tag.INTEGER && addsUp(group, run.bits(slot), weight)) {
      return;
    }
    ExactSum sum = spilled != null ? spilled : load(group);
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
      group.setWord(word + i, fits ? sum.word(WORDS[i]) : 0);
    }
    if (!fits) {
      OWN.remove();
      group.setState(index, sum);
      run.hold(SPILLED_BYTES);
    }
  }

  @Override
  void read(Run run, OpenGroups group, Registers target, int slot) {
    ExactSum sum = group.state(index) instanceof ExactSum own ? own : load(group);
    target.set(
        slot,
        switch (kind) {
          case PART_OF_SUM -> sum.isEmpty() ? null : sum.part();
          case AVG, AVG_OF_PARTS -> sum.average();
          default -> sum.sum();
        });
  }

  @Override
  void tidy(Run run, OpenGroups group) {
    if (group.state(index) instanceof ExactSum spilled && spilled.isEmpty()) {
      group.setState(index, null);
      run.hold(-SPILLED_BYTES);
    }
  }

  /** Adds an integer, unless the sum of integers would overflow. */
  private boolean addsUp(OpenGroups group, long integer, long weight) {
    try {
      group.addToWord(word + INTEGERS, Math.multiplyExact(integer, weight));
    } catch (ArithmeticException _) {
      return false;
    }
    group.addToWord(word + NUMBERS, weight);
    return true;
  }

  private ExactSum load(OpenGroups group) {
    ExactSum sum = OWN.get();
    // Reading a sum, or a failure on the way, may have left it with more than words.
    if (!sum.fitsWords()) {
      sum = new ExactSum();
      OWN.set(sum);
    }
    for (int i = 0; i < WORDS.length; i++) {
      sum.setWord(WORDS[i], group.word(word + i));
    }
    return sum;
  }
}
