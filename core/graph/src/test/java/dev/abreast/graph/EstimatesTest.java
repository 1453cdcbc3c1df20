package dev.abreast.graph;

import static dev.abreast.graph.Graphs.find;
import static dev.abreast.graph.Graphs.put;
import static dev.abreast.graph.Graphs.truck;
import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.EdgeId;
import dev.abreast.model.Update;
import java.util.Map;
import org.junit.jupiter.api.Test;

class EstimatesTest {
  private static final Name KM = Name.of("km");

  @Test
  void anEstimateBetweenTwoReadsOfAnEdgeChangesNeither() {
    try (Graph graph = new Graph()) {
      var tows = new EdgeId(truck(1), "TOWS", truck(2));
      graph.apply(
          0,
          Commit.of(
              put(truck(1)),
              put(truck(2)),
              new Change.Link(tows, Update.setting(Map.of("km", 7L)))));
      Snapshot at = graph.pinNewest();
      int first = find(at, truck(1));
      long edge = Graphs.edges(at.edges(first, null, Direction.OUT, new Cursor())).getFirst();

      assertThat(at.edgeProperty(edge, KM)).isEqualTo(7L);
      assertThat(at.estimates().sampleVertex(Name.of("Truck"), 1)).isNotEqualTo(Snapshot.NONE);
      assertThat(at.edgeProperty(edge, KM)).isEqualTo(7L);
      assertThat(at.estimates().degree(first, null, Direction.OUT)).isOne();
      assertThat(at.edgeProperty(edge, KM)).isEqualTo(7L);
    }
  }
}
