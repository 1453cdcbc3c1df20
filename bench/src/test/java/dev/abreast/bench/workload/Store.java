package dev.abreast.bench.workload;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.graph.Graph;
import dev.abreast.graph.Snapshot;
import dev.abreast.model.Commit;
import dev.abreast.model.Committed;
import dev.abreast.model.Member;
import dev.abreast.model.Rows;
import dev.abreast.view.Planner;
import dev.abreast.view.View;
import dev.abreast.view.terms.ViewLimits;
import java.util.Map;

/** A workload's graph in the real store, where no commit may be refused and no query may fail. */
public final class Store implements AutoCloseable {
  private final Graph graph = new Graph();
  private final Planner planner = new Planner(ViewLimits.DEFAULT);

  public Store(Workload workload) {
    workload.graph().forEach(this::apply);
  }

  public void apply(Commit commit) {
    assertThat(graph.apply(0, commit)).isInstanceOf(Committed.class);
  }

  public Rows read(Member member) {
    Snapshot snapshot = graph.pinNewest();
    View view = planner.read(planner.key(member), snapshot);
    view.begin(null, snapshot, 0, Map.of());
    assertThat(view.proceed(Long.MAX_VALUE / 2)).isTrue();
    assertThat(view.result().failure()).isNull();
    return (Rows) view.result().toMemberResult();
  }

  @Override
  public void close() {
    graph.close();
  }
}
