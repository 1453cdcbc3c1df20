package dev.abreast.bench.workload;

import dev.abreast.model.Commit;
import dev.abreast.model.Member;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A seeded workload. Each call starts its stream again, and gives the same values. */
public interface Workload {
  /** The commits that build the graph, to be applied in order. */
  Stream<Commit> graph();

  /** One group for each console. */
  Stream<Group> groups();

  /** The endless traffic that follows {@link #graph}. */
  Stream<Step> commits();

  /**
   * What a console watches, under which heading its latency is reported, and its token's claims.
   */
  record Group(Map<String, Member> members, Tag tag, Map<String, @Nullable Object> claims) {
    public Group(Map<String, Member> members, Tag tag) {
      this(members, tag, Map.of());
    }
  }

  /** A commit of the traffic. A hot one changes a large share of the groups. */
  record Step(Commit commit, boolean hot) {}

  /** The kinds of console that are reported apart. */
  enum Tag {
    PLAIN,
    SLOW,
    EXPENSIVE
  }
}
