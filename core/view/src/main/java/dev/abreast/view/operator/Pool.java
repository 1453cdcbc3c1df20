package dev.abreast.view.operator;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Objects that are lent out for one advance, and all taken back at once. A few are kept. */
final class Pool<T> {
  private static final int MOST_KEPT = 64;

  private final List<T> kept = new ArrayList<>();
  private final Supplier<T> maker;
  private final Consumer<T> cleaner;
  private int lent;

  Pool(Supplier<T> maker, Consumer<T> cleaner) {
    this.maker = maker;
    this.cleaner = cleaner;
  }

  T lend() {
    if (lent == MOST_KEPT) {
      return maker.get();
    }
    if (lent == kept.size()) {
      kept.add(maker.get());
    }
    return kept.get(lent++);
  }

  void takeBack() {
    while (lent > 0) {
      cleaner.accept(kept.get(--lent));
    }
  }
}
