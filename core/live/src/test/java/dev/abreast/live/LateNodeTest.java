package dev.abreast.live;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.graph.CommitCodec;
import dev.abreast.live.console.Console;
import dev.abreast.live.console.Outlet;
import dev.abreast.live.terms.Caller;
import dev.abreast.model.Definition;
import dev.abreast.model.Freshness;
import dev.abreast.model.Member;
import dev.abreast.protocol.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A node refuses nothing for want of definitions that the cluster already has. */
final class LateNodeTest implements Outlet {
  private static final Member LOADS = new Member("MATCH (l:Load) RETURN l.id");
  private static final Map<String, Definition> DEFINITIONS =
      Map.of(
          "loads", new Definition.Query(LOADS, true),
          "visible", new Definition.Policy(false, "Load", Definition.Policy.PUBLIC));

  @AutoClose private final TestNode node = new TestNode();
  private final Console console = node.engine.lane(Runnable::run).open(this);
  private final List<String> answers = new ArrayList<>();

  @Test
  void thePlanOfANewName() {
    assertWaitsThenGets(
        new Request.Explain(1, Map.of("m", Member.named("loads", Map.of()))), "explained");
  }

  @Test
  void aConsolesOwnReadUnderTheFirstPolicy() {
    console.setCaller(new Caller(Map.of(Caller.OWN_QUERIES, true), true));
    assertWaitsThenGets(
        new Request.Query(1, Map.of("m", LOADS), new Freshness.Latest(), 2000), "result");
  }

  @Test
  void andItsOwnGroup() {
    console.setCaller(new Caller(Map.of(Caller.OWN_QUERIES, true), true));
    assertWaitsThenGets(new Request.Subscribe(1, Map.of("m", LOADS)), "snapshot");
  }

  private void assertWaitsThenGets(Request request, String op) {
    node.cluster.acknowledged = () -> 1;
    console.handle(request);
    node.settle();
    assertThat(answers).isEmpty();

    node.engine.context.graph.apply(
        TestNode.START_MILLIS, List.of(CommitCodec.defining(DEFINITIONS, false)));
    node.engine.onRevision();
    node.settle();

    assertThat(answers).last().asString().contains("\"op\":\"" + op + "\"");
  }

  @Override
  public boolean isWritable() {
    return true;
  }

  @Override
  public void send(byte[] bytes, int offset, int length) {
    answers.add(new String(bytes, offset, length, UTF_8));
  }

  @Override
  public void flush() {}
}
