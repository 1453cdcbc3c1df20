package dev.abreast.view;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.model.Change;
import dev.abreast.model.Member;
import dev.abreast.model.Update;
import dev.abreast.model.VertexId;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class IdWithoutLabelTest {
  @AutoClose private final Roads roads = new Roads(3, 0);

  private final Watched watched =
      roads.watch(new Member("MATCH (n {id: 4}) RETURN labels(n)[0], n.closed"));

  @Test
  void otherVerticesWakeNothing() {
    watched.catchUp();

    roads.commit(new Change.Put(new VertexId("Truck", 5), Update.NONE), Roads.setClosed(5, true));
    watched.catchUp();

    assertThat(watched.advances).as("with the first evaluation").isOne();
  }

  @Test
  void itFollowsTheIdUnderEveryLabel() {
    var truck = new VertexId("Truck", 4);
    watched.catchUp();

    roads.commit(Roads.setClosed(4, true));
    assertThat(watched.catchUp().rows()).containsExactly(List.of("Depot", true));

    roads.commit(new Change.Put(truck, Update.NONE));
    assertThat(watched.catchUp().rows())
        .containsExactly(List.of("Depot", true), Arrays.asList("Truck", null));

    roads.commit(new Change.Delete(truck));
    assertThat(watched.catchUp().rows()).containsExactly(List.of("Depot", true));
  }
}
