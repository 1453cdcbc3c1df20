package dev.abreast.live;

import static dev.abreast.live.Freight.LOADS;
import static dev.abreast.live.Freight.TRUCKS;
import static dev.abreast.live.Freight.fuelOf;
import static dev.abreast.live.Freight.truck;
import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.model.Member;
import dev.abreast.protocol.Request;
import dev.abreast.protocol.Response;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What opening and changing a group may leave undone. */
final class OpeningTest {
  @AutoClose private final TestNode node = new TestNode();
  private final Screen first = node.connect();
  private final Screen second = node.connect();

  @BeforeEach
  void watchTwoTrucks() {
    node.commit(truck(1, 50), truck(2, 60));
    first.subscribe(1, Map.of("one", fuelOf(1), "two", fuelOf(2), "loads", LOADS));
    node.settle();
  }

  @Test
  void knownMembersNeedNoSlowLane() {
    node.slowLane.paused = true;
    second.subscribe(1, Map.of("fuel", fuelOf(1), "loads", LOADS));
    node.settle();
    assertThat(second.rows(1, "fuel")).containsExactly(List.of(50L));

    second.send(new Request.Modify(1, Map.of("fuel", fuelOf(2)), List.of()));
    node.settle();
    assertThat(second.rows(1, "fuel")).containsExactly(List.of(60L));
  }

  @Test
  void aNewTextOrALargeValueIsLeftToTheSlowLane() {
    var padded = Map.<String, Object>of("t", 1L, "unused", Collections.nCopies(10_000, 1L));
    node.slowLane.paused = true;
    second.subscribe(1, Map.of("trucks", TRUCKS));
    second.subscribe(2, Map.of("fuel", new Member(fuelOf(1).query(), padded)));
    node.settle();
    assertThat(second.read()).isEmpty();

    node.slowLane.paused = false;
    node.settle();
    assertThat(second.read()).filteredOn(Response.Snapshot.class::isInstance).hasSize(2);
  }

  @Test
  void aModifiedGroupHasTheFingerprintOfANewOneAndSoResumesByADelta() {
    first.send(new Request.Modify(1, Map.of("one", TRUCKS), List.of("two")));
    second.subscribe(1, Map.of("loads", LOADS, "one", TRUCKS));
    node.settle();
    assertThat(first.state(1).fingerprint()).isEqualTo(second.state(1).fingerprint());

    Screen third = node.connect();
    var held = first.state(1);
    node.commit(truck(2, 61));
    third.resume(1, held);
    node.settle();
    assertThat(third.read())
        .hasExactlyElementsOfTypes(Response.Subscribed.class, Response.Delta.class);
  }

  @Test
  void membersThatSwapTheirViewsKeepThem() {
    long advances = node.engine.stats().advances();
    first.send(new Request.Modify(1, Map.of("one", fuelOf(2), "two", fuelOf(1)), List.of()));
    node.settle();
    assertThat(node.engine.stats().advances()).isEqualTo(advances);

    node.commit(truck(1, 51));
    assertThat(first.rows(1, "two")).containsExactly(List.of(51L));
    assertThat(first.rows(1, "one")).containsExactly(List.of(60L));
  }
}
