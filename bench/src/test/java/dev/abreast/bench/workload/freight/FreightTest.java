package dev.abreast.bench.workload.freight;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.abreast.bench.workload.Store;
import dev.abreast.bench.workload.Workload.Group;
import dev.abreast.bench.workload.Workload.Step;
import dev.abreast.bench.workload.Workload.Tag;
import dev.abreast.bench.workload.WorkloadSize;
import dev.abreast.model.Change;
import dev.abreast.model.EdgeId;
import dev.abreast.model.Guard;
import dev.abreast.model.Member;
import dev.abreast.model.Rows;
import dev.abreast.model.VertexId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FreightTest {
  private final Freight full = new Freight(new WorkloadSize(200_000_000, 40_000, 30_000, 1));

  @Test
  void fullScaleConsolesHaveTheStatedMembersAndTags() {
    List<Group> groups = full.groups().toList();
    var sizes = groups.stream().mapToInt(group -> group.members().size()).summaryStatistics();

    assertThat(sizes.getMin()).isEqualTo(5);
    assertThat(sizes.getMax()).isEqualTo(12);
    assertThat(sizes.getAverage()).isCloseTo(8, within(0.05));
    assertThat(groups.stream().map(Group::members).distinct().count()).isEqualTo(40_000);
    Map<Tag, Long> tags = groups.stream().collect(groupingBy(Group::tag, counting()));
    assertThat(tags.get(Tag.EXPENSIVE)).isEqualTo(40);
    assertThat(tags.get(Tag.SLOW)).isBetween(395L, 400L);
    Map<Member, Long> sharing =
        groups.stream()
            .flatMap(group -> group.members().values().stream())
            .collect(groupingBy(member -> member, counting()));
    sharing.values().removeIf(count -> count <= 2000);
    assertThat(sharing).containsOnlyKeys(Panel.HUBS.member(0), Panel.HUBS.member(1));
  }

  @Test
  void fullScaleCommitsHaveTheStatedReach() {
    Reach reach = full.reach(300_000);

    assertThat(reach.groupsPerCommit()).isBetween(2.0, 4.0);
    assertThat(reach.medianSecondsBetweenChanges()).isLessThan(3);
    assertThat(reach.hotGroups()).isEqualTo(24_000);
    assertThat(reach.hotViews()).isGreaterThan(10_000);
    List<Step> steps = full.commits().limit(460_000).toList();
    assertThat(IntStream.range(0, steps.size()).filter(i -> steps.get(i).hot()))
        .containsExactly(150_000, 450_000);
    var changes =
        steps.stream().mapToInt(step -> step.commit().changes().size()).summaryStatistics();
    assertThat(List.of(changes.getMin(), changes.getMax())).containsExactly(1, 8);
  }

  @Test
  void anExpensiveMemberHasAMillionPathsEvenOnASmallGraph() {
    Map<VertexId, Long> loadsTo = new HashMap<>();
    long[] paths = {0};
    new Freight(new WorkloadSize(500_000, 1000, 100, 1))
        .graph()
        .flatMap(commit -> commit.changes().stream())
        .forEach(change -> {
          if (change instanceof Change.Link(EdgeId edge, _)) {
            loadsTo.merge(edge.to(), edge.type().equals("TO") ? 1L : 0L, Long::sum);
            paths[0] += edge.type().equals("COVERS") ? loadsTo.get(edge.to()) : 0;
          }
        });

    assertThat(paths[0]).isBetween(1_000_000L, 1_200_000L);
  }

  @Test
  void theCountOfChangedGroupsIsWhatTheQueriesShow() {
    int commits = 1000;
    Freight freight = new Freight(new WorkloadSize(8000, 20, 150, 3));
    List<Group> groups = freight.groups().toList();
    long changedByOrdinary = 0;
    long changedByHot = 0;
    try (Store store = new Store(freight)) {
      List<List<Rows>> after = evaluate(groups, store);
      for (Step step : freight.commits().limit(commits).toList()) {
        List<List<Rows>> before = after;
        store.apply(step.commit());
        after = evaluate(groups, store);
        for (int i = 0; i < groups.size(); i++) {
          boolean changed = !before.get(i).equals(after.get(i));
          changedByHot += changed && step.hot() ? 1 : 0;
          changedByOrdinary += changed && !step.hot() ? 1 : 0;
        }
      }
    }

    Reach reach = freight.reach(commits);
    assertThat(changedByHot).isEqualTo(reach.hotGroups()).isEqualTo(12);
    assertThat(changedByOrdinary).isEqualTo(Math.round(reach.groupsPerCommit() * (commits - 1)));
  }

  @Test
  void theGuardedFormMakesTheSameChangesUnderAQueryEach() {
    WorkloadSize scale = new WorkloadSize(8000, 20, 150, 3);
    List<Step> guarded = Freight.guarded(scale).commits().limit(1000).toList();

    assertThat(guarded.stream().map(step -> step.commit().changes()))
        .isEqualTo(
            new Freight(scale).commits().limit(1000).map(step -> step.commit().changes()).toList());
    assertThat(guarded)
        .filteredOn(step -> !step.hot())
        .allSatisfy(step ->
            assertThat(step.commit().guards()).singleElement().isInstanceOf(Guard.ByQuery.class));
  }

  @Test
  void reroutesRankAThousandPaths() {
    Member reroutes = Panel.REROUTES.member(0);
    Member unlimited = new Member(reroutes.query().replace("LIMIT 10", ""), reroutes.params());

    try (Store store = new Store(new Freight(new WorkloadSize(5000, 12, 20, 3)))) {
      assertThat(store.read(unlimited).rows()).hasSizeGreaterThan(1000);
    }
  }

  private static List<List<Rows>> evaluate(List<Group> groups, Store store) {
    Map<Member, Rows> results = new HashMap<>();
    return groups.stream()
        .map(group ->
            group.members().values().stream()
                .map(member -> results.computeIfAbsent(member, store::read))
                .toList())
        .toList();
  }
}
