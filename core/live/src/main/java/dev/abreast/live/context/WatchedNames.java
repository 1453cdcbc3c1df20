package dev.abreast.live.context;

import dev.abreast.live.terms.Panel;
import dev.abreast.live.terms.Roster;
import java.util.Collections;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The names of the queries that this node's groups ask for. Each entry has a member that is charged
 * for that name's text. Any thread may call it.
 */
public final class WatchedNames {
  private final Map<String, Integer> members = new ConcurrentHashMap<>();

  /** It follows later changes. */
  public Set<String> all() {
    return Collections.unmodifiableSet(members.keySet());
  }

  public void add(Roster roster) {
    count(roster, 1);
  }

  public void remove(Roster roster) {
    count(roster, -1);
  }

  private void count(Roster roster, int change) {
    for (Panel panel : roster.panels()) {
      String name = panel.asked().name();
      if (name != null) {
        members.merge(name, change, (had, more) -> had + more == 0 ? null : had + more);
      }
    }
  }
}
