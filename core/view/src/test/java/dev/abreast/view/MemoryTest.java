package dev.abreast.view;

import static dev.abreast.view.Warehouse.SITE;
import static dev.abreast.view.Warehouse.item;
import static dev.abreast.view.Warehouse.put;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import com.sun.management.ThreadMXBean;
import dev.abreast.model.AbreastException;
import dev.abreast.model.Change;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Rows;
import dev.abreast.view.terms.ViewLimits;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a view builds and keeps, whatever its rows hold. */
final class MemoryTest {
  private static final int ITEMS = 2000;

  @AutoClose
  private final Warehouse warehouse =
      new Warehouse(ITEMS, new Planner(new ViewLimits(100_000, 200_000_000, 16 << 20)));

  @Test
  void aListThatCannotFitIsRefusedBeforeItIsBuilt() {
    warehouse.commit(put(SITE, Map.of("note", "ab ".repeat(1_000_000))));
    String query = "MATCH (s:Site) RETURN size(split(s.note, ' '))";
    Runnable read =
        () ->
            assertThatExceptionOfType(AbreastException.class)
                .isThrownBy(() -> warehouse.read(query))
                .satisfies(thrown -> assertThat(thrown.code()).isEqualTo(ErrorCode.TOO_EXPENSIVE));

    assertThat(allocatedBy(read)).isLessThan(16 << 20);
  }

  @Test
  void replacingBuildsNoListOfParts() {
    warehouse.commit(put(SITE, Map.of("note", "ab ".repeat(500_000))));
    String query = "MATCH (s:Site) RETURN size(replace(s.note, ' ', ''))";
    Runnable read =
        () -> assertThat(warehouse.read(query).rows()).containsExactly(List.of(1_000_000L));

    assertThat(allocatedBy(read)).isLessThan(16 << 20);
  }

  @Test
  void equalRowsAreNotCopiedUntilTheyAreRead() {
    Result result = warehouse.read("UNWIND range(1, 100000) AS i RETURN 1");

    assertThat(allocatedBy(result::toMemberResult)).isLessThan(10_000);
    assertThat(((Rows) result.toMemberResult()).rows()).isEqualTo(result.rows());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "MATCH (i:Item) WHERE date(i.day).year = 2027 RETURN count(*)",
        "MATCH (s:Site) RETURN COUNT { (s)-[:HAS]->(i) WHERE date(i.day).year = 2027 }"
      })
  void theLeastErrorShowsThoughOnlyAFewAreKept(String query) {
    var random = new Random(1);
    setDays(0, ITEMS, false);
    Watched watched = warehouse.watch(query);

    for (int mended = 0; mended < ITEMS; mended += 50) {
      int broken = mended + random.nextInt(50);
      assertThat(watched.catchUp().failure().message()).contains(badDay(mended));
      setDays(mended, mended + 50, true);
      watched.catchUp();
      setDays(broken, broken + 1, false);
      assertThat(watched.catchUp().failure().message()).contains(badDay(broken));
      setDays(broken, broken + 1, true);
    }

    assertThat(watched.catchUp().rows()).containsExactly(List.of((long) ITEMS));
  }

  private void setDays(int from, int to, boolean isSound) {
    warehouse.commit(
        IntStream.range(from, to)
            .mapToObj(i -> put(item(i), Map.of("day", isSound ? "2027-01-15" : badDay(i))))
            .toArray(Change[]::new));
  }

  private static String badDay(int item) {
    return "day %04d".formatted(item);
  }

  /** On its second run, when its classes are loaded. */
  private static long allocatedBy(Runnable work) {
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    work.run();
    long before = threads.getCurrentThreadAllocatedBytes();
    work.run();
    return threads.getCurrentThreadAllocatedBytes() - before;
  }
}
