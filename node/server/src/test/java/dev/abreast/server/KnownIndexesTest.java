package dev.abreast.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.graph.CommitCodec;
import dev.abreast.graph.IndexDefinition;
import dev.abreast.graph.Name;
import dev.abreast.graph.OtherLabels;
import dev.abreast.graph.Terms;
import dev.abreast.live.terms.LiveOptions;
import dev.abreast.protocol.RequestJson;
import dev.abreast.server.port.PortCounters;
import dev.abreast.server.warm.ScratchCluster;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KnownIndexesTest {
  private static final int LARGE = 2;

  private static final String GRAPH =
      """
      {"do":[{"put":["A",1],"set":{"x":"a"}},{"put":["A",2],"set":{"x":"b"},"add_labels":["C"]},
      {"put":["B",1],"set":{"x":"c"}},
      {"link":[["A",1],"R",["B",1]],"set":{"x":1}},{"link":[["A",2],"R",["B",1]],"set":{"x":2}}]}
      """;

  private static final List<IndexDefinition> INDEXES =
      List.of(
          IndexDefinition.ofValues(Name.of("A"), Name.of("x"), Terms.LOWER),
          IndexDefinition.ofValues(Name.of("A"), Name.of(OtherLabels.property("A", "C"))),
          IndexDefinition.ofOrder(Name.of("A"), null),
          IndexDefinition.ofEdges(Name.of("R"), Name.of("x")));

  private final List<ScratchCluster> nodes = new ArrayList<>();

  @TempDir private Path folder;

  @AfterEach
  void stop() {
    nodes.forEach(ScratchCluster::close);
  }

  @Test
  void aNodeBuildsTheLargeIndexesThatItHadBeforeItIsReady() {
    runWithIndexes();
    ScratchCluster node = start();
    var known = new KnownIndexes(folder, node, LARGE, () -> 0);
    assertThat(known.holdNodeBack()).isTrue();

    known.tend();

    assertThat(known.holdNodeBack()).isFalse();
    assertThat(node.graph().builtIndexes(0)).containsExactlyInAnyOrderElementsOf(INDEXES);
  }

  @Test
  void aNodeThatEndsWhileItBuildsThemStartsWithoutThemNextTime() {
    runWithIndexes();
    var known = new KnownIndexes(folder, start(), LARGE, () -> 0);

    known.tend();
    assertThat(holdsNextStartBack()).isFalse();

    known.tend();
    assertThat(holdsNextStartBack()).isTrue();
  }

  @Test
  void slowIndexesHoldTheNodeBackOnlyForALimitedTime() {
    runWithIndexes();
    ScratchCluster node = start();
    var nanos = new AtomicLong();
    var known =
        new KnownIndexes(
            folder, node, LARGE, () -> nanos.addAndGet(KnownIndexes.LONGEST.toNanos()));

    known.tend();

    assertThat(known.holdNodeBack()).isFalse();
    assertThat(node.graph().builtIndexes(0)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "null",
        "{'format':1,'indexes':[null]}",
        "{'format':1,'indexes':[{'label':'A','fields':[],'edges':false}]}",
        "{'format':2,'indexes':[{'label':'A','fields':[{'property':'x','axis':'HASH','terms':'VALUE'}],'edges':false}]}"
      })
  void aNoteThatItCannotUseHoldsNothingUp(String text) throws IOException {
    Files.writeString(folder.resolve("indexes.json"), text.replace('\'', '"'));

    assertThat(holdsNextStartBack()).isFalse();
  }

  private boolean holdsNextStartBack() {
    return new KnownIndexes(folder, start(), LARGE, () -> 0).holdNodeBack();
  }

  private void runWithIndexes() {
    ScratchCluster node = start();
    List<IndexDefinition> unbuilt = new ArrayList<>(INDEXES);
    unbuilt.add(IndexDefinition.ofValues(Name.of("B"), Name.of("x")));
    while (!unbuilt.isEmpty()) {
      unbuilt.removeIf(node.graph()::buildIndex);
    }
    new KnownIndexes(folder, node, LARGE, () -> 0).tend();
  }

  private ScratchCluster start() {
    var traffic = new PortCounters(100, 100, new PrometheusRegistry());
    var bridge = new ReplicationBridge(LiveOptions.forHeap(1L << 30), traffic);
    var node = new ScratchCluster(bridge, Runnable::run);
    nodes.add(node);
    byte[] json = GRAPH.getBytes(UTF_8);
    node.commit(CommitCodec.encode(RequestJson.decodeCommit(json, 0, json.length, null)), _ -> {});
    return node;
  }
}
