package dev.abreast.bench.workload.freight;

import dev.abreast.bench.workload.Workload;
import dev.abreast.bench.workload.WorkloadSize;
import dev.abreast.model.Commit;
import dev.abreast.model.Member;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The freight workload, at any scale from a demo to hundreds of millions of edges. */
public final class Freight implements Workload {
  private static final int CONSOLES_PER_SLOW = 100;
  private static final int MEAN_OPTIONAL_PANELS = 3;

  private final WorkloadSize scale;
  private final boolean guardsByQuery;
  private final Company company;

  public Freight(WorkloadSize scale) {
    this(scale, false);
  }

  private Freight(WorkloadSize scale, boolean guardsByQuery) {
    this.scale = scale;
    this.guardsByQuery = guardsByQuery;
    company = new Company(scale);
  }

  /** The same graph, consoles and changes, with a guard by query on every ordinary commit. */
  public static Freight guarded(WorkloadSize scale) {
    return new Freight(scale, true);
  }

  @Override
  public Stream<Commit> graph() {
    return new FreightGraph(company).commits();
  }

  @Override
  public Stream<Group> groups() {
    return IntStream.range(0, scale.consoles())
        .mapToObj(console -> new Group(members(console, panelsOf(console)), tagOf(console)));
  }

  @Override
  public Stream<Step> commits() {
    Traffic traffic = new Traffic(company, guardsByQuery, (_, _) -> {});
    return Stream.iterate(traffic.next(), _ -> traffic.next());
  }

  /** These panels, with one console's parameters. */
  public Map<String, Member> members(int console, List<Panel> panels) {
    Map<String, Member> members = new LinkedHashMap<>();
    for (Panel panel : panels) {
      members.put(panel.memberName(), panel.member(company.key(panel.scope(), console)));
    }
    return members;
  }

  /** Counts the groups that the first {@code commits} commits change. */
  public Reach reach(long commits) {
    return Reach.measure(this, company, commits);
  }

  /** What the graph holds, as a sentence. */
  public String census() {
    return "%,d dispatchers, %,d depots, %,d trucks, %,d loads under way and %,d delivered"
            .formatted(
                company.dispatchers,
                company.depots + Company.NETWORKS,
                company.trucks,
                company.activeLoads,
                company.historyLoads)
        + (company.planners == 0
            ? ""
            : "; an expensive member walks about %,d paths".formatted(company.expensivePaths()));
  }

  /** 5 to 12 panels, 8 on average. */
  List<Panel> panelsOf(int console) {
    SplittableRandom random = scale.random("panels", console);
    List<Panel> panels = new ArrayList<>(Panel.ON_EVERY_CONSOLE);
    for (Panel panel : Panel.OPTIONAL) {
      if (random.nextInt(Panel.OPTIONAL.size()) < MEAN_OPTIONAL_PANELS) {
        panels.add(panel);
      }
    }
    if (tagOf(console) == Tag.EXPENSIVE) {
      panels.remove(Panel.TOTALS);
      panels.add(Panel.WORST_DELAYS);
    }
    return panels;
  }

  private Tag tagOf(int console) {
    if (isChosen("expensive", console, Company.CONSOLES_PER_EXPENSIVE)) {
      return Tag.EXPENSIVE;
    }
    return isChosen("slow", console, CONSOLES_PER_SLOW) ? Tag.SLOW : Tag.PLAIN;
  }

  /** Picks one console at random out of each full run of {@code oneIn}. */
  private boolean isChosen(String part, int console, int oneIn) {
    int run = console / oneIn;
    return run < scale.consoles() / oneIn
        && scale.random(part, run).nextInt(oneIn) == console % oneIn;
  }
}
