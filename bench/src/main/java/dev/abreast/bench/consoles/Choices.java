package dev.abreast.bench.consoles;

import dev.abreast.bench.workload.Workload.Group;
import dev.abreast.bench.workload.Workload.Tag;
import dev.abreast.model.Member;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** The parameters that a panel may change to: those that other consoles give the same query. */
final class Choices {
  private final Map<String, List<Member>> byText = new HashMap<>();

  Choices(List<Group> groups) {
    groups.stream()
        .filter(group -> group.tag() == Tag.PLAIN)
        .flatMap(group -> group.members().values().stream())
        .filter(member -> member.name() == null)
        .distinct()
        .forEach(
            member -> byText.computeIfAbsent(member.query(), _ -> new ArrayList<>()).add(member));
    byText.values().removeIf(members -> members.size() < 2);
  }

  /** One member for each query that has a choice. */
  List<Member> examples() {
    return byText.values().stream().map(List::getFirst).toList();
  }

  /** The same query with other parameters, or null if it has none. Any thread may call it. */
  @Nullable Member besides(Member member) {
    List<Member> all = byText.get(member.query());
    if (all == null) {
      return null;
    }
    Member drawn = all.get(ThreadLocalRandom.current().nextInt(all.size() - 1));
    return drawn.equals(member) ? all.getLast() : drawn;
  }
}
