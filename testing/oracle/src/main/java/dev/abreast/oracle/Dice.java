package dev.abreast.oracle;

import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Seeded choices. */
final class Dice {
  private final SplittableRandom random;

  Dice(long seed) {
    random = new SplittableRandom(seed);
  }

  int below(int bound) {
    return random.nextInt(bound);
  }

  boolean chance(int percent) {
    return below(100) < percent;
  }

  <T> T pick(List<T> options) {
    return options.get(below(options.size()));
  }

  String pick(String... options) {
    return options[below(options.length)];
  }

  /** The text, with this chance, or else nothing. */
  String maybe(int percent, Supplier<String> text) {
    return chance(percent) ? text.get() : "";
  }

  /** Between 1 and {@code most} texts, with commas between them. */
  String several(int most, Supplier<String> text) {
    return Stream.generate(text).limit(1 + below(most)).collect(Collectors.joining(", "));
  }
}
