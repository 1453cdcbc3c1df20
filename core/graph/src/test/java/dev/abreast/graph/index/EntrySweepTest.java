package dev.abreast.graph.index;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.graph.Graph;
import dev.abreast.graph.IndexDefinition;
import dev.abreast.graph.Name;
import dev.abreast.graph.store.Store;
import dev.abreast.graph.store.StoreSnapshot;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.Update;
import dev.abreast.model.VertexId;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class EntrySweepTest {
  @Test
  void aSliceOfTheWriterEndsAfterALongValue() {
    try (Graph graph = new Graph()) {
      Update text = Update.setting(Map.of("text", "x".repeat(100_000)));
      for (long id = 0; id < 20; id++) {
        graph.apply(0, Commit.of(new Change.Put(new VertexId("Book", id), text)));
      }
      Store store = graph.standing().snapshot().store;
      var texts = IndexDefinition.ofValues(Name.of("Book"), Name.of("text"));
      var sweep = new EntrySweep(store.indexes.findOrStart(texts, store.indexes.filingOf(texts)));

      sweep.proceed(StoreSnapshot.ofWriter(store), () -> sweep.steps() <= 256, _ -> {});

      assertThat(sweep.visits()).isLessThanOrEqualTo(2);
    }
  }
}
