package dev.abreast.view.watch;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class ChangesTest {
  private record Touched(Changes.Kind kind, long subject, long revision) {}

  @Test
  void eachSubjectIsOneChangeInSmallAndLargeRevisions() {
    var random = new Random(1);
    var changes = new Changes();
    Map<Touched, Long> expected = new LinkedHashMap<>();
    for (long revision = 1; revision <= 200; revision++) {
      int touches = 1 << random.nextInt(10);
      for (int i = 0; i < touches; i++) {
        Changes.Kind kind = random.nextBoolean() ? Changes.Kind.VERTEX : Changes.Kind.EDGE;
        long subject = random.nextBoolean() ? random.nextInt(touches) : Integer.MAX_VALUE - i;
        long mask = 1L << random.nextInt(Long.SIZE);
        if (!changes.absorb(kind, subject, null, mask, revision)) {
          changes.add(kind, subject, null, mask, revision);
        }
        expected.merge(new Touched(kind, subject, revision), mask, (a, b) -> a | b);
      }
    }

    assertThat(
            IntStream.range(0, changes.size())
                .mapToObj(i ->
                    Map.entry(
                        new Touched(changes.kind(i), changes.subject(i), changes.revision(i)),
                        changes.mask(i)))
                .toList())
        .isEqualTo(expected.entrySet().stream().toList());
  }
}
