package dev.abreast.oracle;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.Committed;
import dev.abreast.model.EdgeId;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import dev.abreast.model.Outcome;
import dev.abreast.model.RetryKey;
import dev.abreast.model.Update;
import dev.abreast.model.VertexId;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class NaiveStoreTest {
  private static final VertexId TRUCK = new VertexId("Truck", 1L);
  private static final VertexId LOAD = new VertexId("Load", 1L);
  private static final EdgeId ON = new EdgeId(LOAD, "ON", TRUCK);

  private final NaiveStore store = new NaiveStore();

  @Test
  void aRefusedCommitLeavesNothingAndTakesNoRevision() {
    Outcome outcome =
        store.apply(
            5, Commit.of(new Change.Put(LOAD, Update.NONE), new Change.Link(ON, Update.NONE)));

    assertThat((Failure) outcome)
        .extracting(Failure::code, Failure::index)
        .containsExactly(ErrorCode.MISSING_VERTEX, 1);
    assertThat(store.newest()).isEqualTo(new NaiveGraph(0, 0, Map.of(), Map.of()));
  }

  @Test
  void aDeleteTakesTheEdgesAndLeavesEarlierRevisionsAlone() {
    store.apply(
        5,
        Commit.of(
            new Change.Put(LOAD, Update.NONE),
            new Change.Put(TRUCK, Update.NONE),
            new Change.Link(ON, Update.NONE)));

    assertThat(store.apply(3, Commit.of(new Change.Delete(TRUCK)))).isEqualTo(new Committed(2, 5));
    assertThat(store.at(2).edges()).isEmpty();
    assertThat(store.at(1).edges()).containsOnlyKeys(ON);
  }

  @Test
  void aRetryIsNotAppliedAgain() {
    Update count = new Update(Map.of(), Map.of("trips", 1L), false, false);
    Commit commit = Commit.of(new Change.Put(TRUCK, count)).withRetryKey(new RetryKey("w", 1));

    assertThat(store.apply(5, commit)).isEqualTo(store.apply(6, commit));
    assertThat(store.newest().vertices().get(TRUCK)).isEqualTo(Map.of("trips", 1L));
  }
}
