package dev.abreast.view.watch;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.graph.Axis;
import dev.abreast.graph.Name;
import org.junit.jupiter.api.Test;

final class LongNamesTest {
  private static final String LONG = "p".repeat(100_000);

  @Test
  void theCacheOfNamesKeepsOnlyShortOnes() {
    assertThat(Name.of("price")).isSameAs(Name.of("price"));
    assertThat(Name.of(LONG)).isNotSameAs(Name.of(LONG)).isEqualTo(Name.of(LONG));
  }

  @Test
  void soDoesTheCacheOfMeasures() {
    assertThat(shared("price")).isSameAs(shared("price"));
    assertThat(shared(LONG)).isNotSameAs(shared(LONG)).isEqualTo(shared(LONG));
  }

  private static Measure shared(String property) {
    return new Measure(new Load(Load.Kind.VERTEX_PROPERTY, Name.of(property)), Axis.RANK).shared();
  }
}
