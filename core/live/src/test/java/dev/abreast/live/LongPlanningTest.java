package dev.abreast.live;

import static dev.abreast.live.Freight.BROKEN;
import static dev.abreast.live.Freight.fuelOf;
import static dev.abreast.live.Freight.truck;
import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.live.budget.SlowLane;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Freshness;
import dev.abreast.model.Member;
import dev.abreast.protocol.Request;
import dev.abreast.protocol.Response;
import java.util.LinkedHashMap;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A request whose members take long to plan gives its thread up between them. */
final class LongPlanningTest {
  private static final int MEMBERS = 40;

  @AutoClose private final TestNode node = new TestNode();
  private final Screen slow = node.connect();
  private final Map<String, Member> members = new LinkedHashMap<>();

  @BeforeEach
  void makeAllWorkSlow() {
    node.commit(truck(1, 50));
    node.millisAReading = SlowLane.SLICE_MILLIS + 1;
    for (int i = 0; i < MEMBERS; i++) {
      members.put("m" + i, fuelOf(i));
    }
  }

  @Test
  void aSmallReadPassesIt() {
    slow.send(new Request.Query(1, members, new Freshness.Latest(), 60_000));
    node.threads.run(10);
    Screen other = node.connect();
    other.send(new Request.Query(1, Map.of("m", fuelOf(1)), new Freshness.Latest(), 60_000));
    node.threads.run(2 * MEMBERS);

    other.readOnly(Response.Result.class);
    assertThat(slow.read()).isEmpty();
    node.settle();
    assertThat(slow.readOnly(Response.Result.class).members()).hasSize(MEMBERS);
  }

  @Test
  void aSmallReadPassesManyRequestsOfOneMember() {
    node.slowLane.paused = true;
    for (int i = 0; i < 10 * MEMBERS; i++) {
      slow.subscribe(i, Map.of("m", fuelOf(i)));
    }
    Screen other = node.connect();
    node.settle();
    other.send(new Request.Query(1, Map.of("m", fuelOf(1)), new Freshness.Latest(), 60_000));
    node.settle();
    node.slowLane.paused = false;
    node.threads.run(8 * MEMBERS);

    other.readOnly(Response.Result.class);
    node.settle();
  }

  @Test
  void itsViewsStartInTurns() {
    slow.subscribe(1, members);
    node.settle();

    assertThat(slow.state(1).results()).hasSize(MEMBERS);
    assertThat(node.engine.stats().slowAdvances()).isGreaterThan(MEMBERS / 2);
  }

  @Test
  void aFaultyMemberIsStillRefusedOnce() {
    members.put("faulty", BROKEN);
    members.put("last", fuelOf(1));
    slow.send(new Request.Query(1, members, new Freshness.Latest(), 60_000));
    node.settle();

    assertThat(slow.readOnly(Response.Refused.class).failure().code())
        .isEqualTo(ErrorCode.BAD_QUERY);
  }
}
