package dev.abreast.view.leeway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.graph.Graph;
import dev.abreast.model.Member;
import dev.abreast.view.Planner;
import dev.abreast.view.View;
import dev.abreast.view.operator.Output;
import dev.abreast.view.terms.ViewLimits;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

final class MoveTest {
  @AutoClose private final Graph graph = new Graph();

  @Test
  void moreCopiesOfARowWithNoCellsAreMoreThanAMove() {
    assertThat(Move.between(copies(2), copies(2), List.of())).isEmpty();
    assertThat(Move.between(copies(2), copies(3), List.of())).isNull();
  }

  private Output copies(long count) {
    var planner = new Planner(ViewLimits.DEFAULT);
    var member =
        new Member("UNWIND range(1, $n) AS i RETURN 1 AS one ORDER BY one", Map.of("n", count));
    View view = planner.read(planner.key(member), graph.pinNewest());
    view.begin(null, graph.pinNewest(), 0, Map.of());
    while (!view.proceed(Long.MAX_VALUE)) {}
    return (Output) view.result();
  }
}
