package dev.abreast.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.abreast.model.Rows;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RecordMapperTest {
  enum Status {
    IDLE
  }

  enum Unit {
    mW,
    MW
  }

  record Power(Unit unit) {}

  record Load(long id) {}

  record Truck(int id, double tons, Status status, String note, List<Load> loads) {}

  private static <T extends Record> T map(Class<T> type, List<String> columns, Object... row) {
    var rows = new Rows(columns, List.of(Arrays.asList(row)));
    return new GroupState(1, 1, Map.of("m", rows), null).records("m", type).getFirst();
  }

  @Test
  void componentsTakeTheirColumnsByName() {
    var columns = List.of("loads", "t.id", "tons", "unused", "t.status", "note");
    assertThat(map(Truck.class, columns, List.of(Map.of("id", 5.0)), 17L, 12L, 0L, "idle", null))
        .isEqualTo(new Truck(17, 12, Status.IDLE, null, List.of(new Load(5))));
  }

  @Test
  void aValueThatWouldBeChangedIsRefused() {
    for (Object value : Arrays.asList(1.5, 1e19, Double.NaN, "5", null)) {
      assertThatThrownBy(() -> map(Load.class, List.of("id"), value))
          .hasMessage("Load.id needs a long, but the row has " + value);
    }
  }

  @Test
  void constantsThatDifferOnlyInCaseNeedTheirExactNames() {
    for (Unit unit : Unit.values()) {
      assertThat(map(Power.class, List.of("unit"), unit.name()).unit()).isEqualTo(unit);
    }
    assertThatThrownBy(() -> map(Power.class, List.of("unit"), "mw"))
        .hasMessage("Power.unit needs a Unit, but the row has mw");
  }

  @Test
  void aMissingOrAmbiguousColumnIsNamed() {
    for (var columns : List.of(List.of("a", "b"), List.of("l.id", "t.id"))) {
      assertThatThrownBy(() -> map(Load.class, columns, 1L, 2L))
          .hasMessageContaining("Load.id needs one column among " + columns);
    }
  }
}
