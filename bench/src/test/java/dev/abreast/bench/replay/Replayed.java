package dev.abreast.bench.replay;

import dev.abreast.graph.Snapshot;
import dev.abreast.view.Dependents;
import dev.abreast.view.Result;
import dev.abreast.view.View;
import java.util.List;

/** A view in a replay, with what a node would keep beside it. */
final class Replayed {
  final String name;
  final View view;
  final List<Replayed> parts;

  /** Null unless this is a shared part. */
  Dependents<Replayed> dependents;

  Result result;
  Result resultBefore;
  boolean isDue;

  Replayed(String name, View view, List<Replayed> parts) {
    this.name = name;
    this.view = view;
    this.parts = parts;
  }

  /** Advances the view, and takes the rows or the diff that a console would be sent. */
  @SuppressWarnings("ReferenceEquality") // A view keeps its result object while the rows stay.
  void advance(Snapshot from, Snapshot to) {
    List<Result> partResults = parts.isEmpty() ? List.of() : List.of(parts.getFirst().result);
    view.begin(from, to, to.timeMillis(), partResults);
    while (!view.proceed(5_000)) {}
    Result old = result;
    result = view.result();
    if (dependents != null) {
      resultBefore = old;
    } else if (old == null || old.failure() != null || result.failure() != null) {
      var _ = result.rows();
    } else if (old != result) {
      var _ = result.diffFrom(old);
    }
  }
}
