package dev.abreast.bench.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.abreast.bench.workload.Workload.Group;
import dev.abreast.bench.workload.Workload.Step;
import dev.abreast.bench.workload.freight.Freight;
import dev.abreast.bench.workload.generated.Generated;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.protocol.RequestJson;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class WorkloadsTest {
  private static final WorkloadSize SMALL = new WorkloadSize(5000, 6, 20, 7);
  private static final int COMMITS = 20_000;

  static Stream<Function<WorkloadSize, Workload>> workloads() {
    return Stream.of(
        Freight::new,
        Freight::guarded,
        Social::new,
        Retail::new,
        Transfers::new,
        Payments::new,
        Routes::new,
        Trucks::new,
        Generated::new);
  }

  @ParameterizedTest
  @MethodSource("workloads")
  void hasTheEdgesAskedFor(Function<WorkloadSize, Workload> kind) {
    Stream<Commit> graph = kind.apply(new WorkloadSize(400_000, 1000, 100, 1)).graph();

    assertThat(
            graph
                .flatMap(commit -> commit.changes().stream())
                .filter(Change.Link.class::isInstance)
                .count())
        .isCloseTo(400_000, withinPercentage(0.1));
  }

  @ParameterizedTest
  @MethodSource("workloads")
  void everyCommitAppliesInOrderAndEveryQueryAnswers(Function<WorkloadSize, Workload> kind) {
    Workload workload = kind.apply(SMALL);
    try (Store store = new Store(workload)) {
      workload.commits().limit(COMMITS).forEach(step -> store.apply(step.commit()));

      assertThat(workload.groups().flatMap(group -> group.members().values().stream()))
          .allSatisfy(member -> assertThat(store.read(member).columns()).isNotEmpty());
    }
  }

  @ParameterizedTest
  @MethodSource("workloads")
  void readsBackFromItsFolderAsTheSameSeedMakesIt(
      Function<WorkloadSize, Workload> kind, @TempDir Path path) throws IOException {
    Workload again = kind.apply(SMALL);
    WorkloadFolder folder = new WorkloadFolder(path);
    for (boolean gzip : new boolean[] {false, true}) {
      new WorkloadWriter(path, gzip).write(kind.apply(SMALL), 10_000);

      assertThat(steps(folder.graph()))
          .isEqualTo(again.graph().map(commit -> new Step(commit, false)).toList());
      assertThat(steps(folder.commits())).isEqualTo(again.commits().limit(10_000).toList());
      assertThat(groups(folder.groups())).isEqualTo(again.groups().toList());
    }
  }

  @Test
  void everySeedAndPaymentsKeepTo120BytesAnEdge() {
    int edges = 20_000;
    assertThat(
            LongStream.concat(LongStream.rangeClosed(0, 100), LongStream.range(200, 240))
                .mapToObj(seed -> new WorkloadSize(edges, edges / 500, 100, seed))
                .map(scale -> scale.seed() == 0 ? new Payments(scale) : new Generated(scale))
                .map(workload ->
                    workload
                        .graph()
                        .mapToLong(line -> RequestJson.encodeCommit(line).length)
                        .sum()))
        .allSatisfy(bytes -> assertThat(bytes).isLessThan(115L * edges)); // Ids grow with the size.
  }

  @Test
  void seedsFrom200OnDrawPathsPointsTimesAndLabels() {
    assertThat(
            LongStream.range(200, 230)
                .mapToObj(seed -> new Generated(new WorkloadSize(5000, 6, 20, seed)))
                .flatMap(Workload::groups)
                .flatMap(group -> group.members().keySet().stream()))
        .contains("cheapest", "fewestRoads", "separation", "blockers", "circle", "box", "closest")
        .contains("overdue", "dueToday", "comingUp", "period", "urgent", "calmOfTenant");
  }

  private static List<Step> steps(Lines lines) throws IOException {
    List<Step> steps = new ArrayList<>();
    try (lines) {
      for (byte[] line; (line = lines.next()) != null; ) {
        TaggedLine parsed = TaggedLine.parse(line, lines);
        byte[] json = parsed.json();
        steps.add(
            new Step(
                RequestJson.decodeCommit(json, 0, json.length, null), parsed.tag().equals("hot")));
      }
    }
    return steps;
  }

  private static List<Group> groups(Lines lines) throws IOException {
    List<Group> groups = new ArrayList<>();
    try (lines) {
      for (byte[] line; (line = lines.next()) != null; ) {
        groups.add(TaggedLine.parseGroup(line, lines));
      }
    }
    return groups;
  }
}
