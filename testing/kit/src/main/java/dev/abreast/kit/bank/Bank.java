package dev.abreast.kit.bank;

import dev.abreast.client.CommitBuilder;
import dev.abreast.model.Commit;
import dev.abreast.model.Member;
import dev.abreast.model.VertexId;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.random.RandomGenerator;

/**
 * The workload: accounts that pass money around and move between teams. Every commit also adds one
 * to its writer's counter, so a lost or repeated commit shows for ever. Any thread may use it.
 */
public final class Bank {
  public static final String ACCOUNT = "Account";
  public static final String TEAM = "Team";
  public static final String COUNTER = "Counter";
  public static final int WRITERS = 8;

  private static final String IN = "IN";
  private static final int ACCOUNTS_PER_TEAM = 5;
  private static final int TEAMS_PER_COMMIT = 100;

  /** The counter that 60% of the consoles watch, numbered after the writers' own. */
  private static final int HOT = WRITERS;

  /** The counter that says how much work the view of a strained console takes. */
  private static final int STRAIN = HOT + 1;

  static final int STEPS_A_STRAIN = 1000;

  private static final int BALLAST_VERTICES = 512;
  private static final String BALLAST = "0123456789abcdef".repeat(2048);

  private final long firstId;
  private final int teams;

  /** Where each account was last sent. It is often wrong, and then a guard refuses a move. */
  private final AtomicIntegerArray believedTeam;

  /** Ids start at {@code firstId}, so that runs on one cluster stay apart. */
  public Bank(long firstId, int teams) {
    this.firstId = firstId;
    this.teams = teams;
    believedTeam = new AtomicIntegerArray(teams * ACCOUNTS_PER_TEAM);
  }

  /** The commits that create the bank. */
  public List<Commit> opening() {
    var commits = new ArrayList<Commit>();
    var commit = new CommitBuilder();
    for (int team = 0; team < teams; team++) {
      commit.put(vertex(TEAM, team));
      for (int account = team; account < believedTeam.length(); account += teams) {
        open(commit, account, team);
      }
      if ((team + 1) % TEAMS_PER_COMMIT == 0 || team + 1 == teams) {
        commits.add(commit.build());
        commit = new CommitBuilder();
      }
    }
    return commits;
  }

  /** A transfer, a guarded move, or an account deleted and made again. */
  public Commit next(int writer, RandomGenerator random) {
    var commit = new CommitBuilder();
    int account = account(random);
    VertexId vertex = vertex(ACCOUNT, account);
    int kind = random.nextInt(100);
    if (kind < 75) {
      int amount = 1 + random.nextInt(50);
      commit.put(vertex, from -> from.add("balance", -amount));
      commit.put(vertex(ACCOUNT, account(random)), to -> to.add("balance", amount));
    } else if (kind < 98) {
      int to = random.nextInt(teams);
      int from = kind < 78 ? random.nextInt(teams) : believedTeam.getAndSet(account, to);
      commit.ifExists(vertex, IN, vertex(TEAM, from));
      commit.unlink(vertex, IN, null).link(vertex, IN, vertex(TEAM, to));
    } else {
      open(commit.delete(vertex), account, random.nextInt(teams));
    }
    return count(commit, writer);
  }

  /** A commit that changes 60% of the consoles. */
  public Commit hot() {
    return count(new CommitBuilder(), HOT);
  }

  /** A commit that changes every strained console, and adds so much to the work of each. */
  public Commit strain(int more) {
    return new CommitBuilder().put(vertex(COUNTER, STRAIN), it -> it.add("count", more)).build();
  }

  /** A console whose pushes are tiny, and whose view is its own and as costly as one likes. */
  public Map<String, Member> strainedConsole(long number) {
    return Map.of("strain", Panel.STRAIN.with(Map.of("id", firstId + STRAIN, "own", number)));
  }

  /** A large commit that no console sees, to bring on checkpoints and make them last. */
  public Commit ballast(long number) {
    VertexId vertex = vertex("Ballast", (int) (number % BALLAST_VERTICES));
    return new CommitBuilder().put(vertex, it -> it.set("text", number + BALLAST)).build();
  }

  /** A console's members, about {@code width} teams. */
  public Map<String, Member> console(int width, RandomGenerator random) {
    var members = new LinkedHashMap<String, Member>();
    for (int i = 0; i < width; i++) {
      long team = firstId + random.nextInt(teams);
      members.put("roster" + i, Panel.ROSTER.at(team));
      members.put("total" + i, Panel.TOTAL.at(team));
      members.put("richest" + i, Panel.RICHEST.at(team));
    }
    members.put("teammates", Panel.TEAMMATES.at(firstId + account(random)));
    if (random.nextInt(100) < 60) {
      members.put("hot", Panel.COUNTER.at(firstId + HOT));
    }
    return members;
  }

  /** The same members by the names of {@link #definitions}. */
  public static Map<String, Member> byName(Map<String, Member> members) {
    var named = new LinkedHashMap<>(members);
    named.replaceAll((_, member) -> Member.named(Panel.of(member).name(), member.params()));
    return named;
  }

  /** One version of the queries, as a file for {@code abreast define} has them. */
  public static Map<String, Map<String, Object>> definitions(int version) {
    var definitions = new LinkedHashMap<String, Map<String, Object>>();
    for (Panel panel : Panel.values()) {
      definitions.put(panel.name(), Map.of("query", panel.text(version), "console", false));
    }
    return definitions;
  }

  /** Every counter. */
  public Map<String, Member> counters() {
    var members = new LinkedHashMap<String, Member>();
    for (int counter = 0; counter <= HOT; counter++) {
      members.put("counter" + counter, Panel.COUNTER.at(firstId + counter));
    }
    return members;
  }

  /** Groups that between them show the whole bank. */
  public List<Map<String, Member>> audit() {
    var groups = new ArrayList<>(List.of(counters()));
    for (int team = 0; team < teams; team++) {
      if (team % 50 == 0) {
        groups.add(new LinkedHashMap<>());
      }
      groups.getLast().put("roster" + team, Panel.ROSTER.at(firstId + team));
    }
    return groups;
  }

  private void open(CommitBuilder commit, int account, int team) {
    believedTeam.set(account, team);
    commit.put(vertex(ACCOUNT, account), it -> it.add("balance", 100));
    commit.link(vertex(ACCOUNT, account), IN, vertex(TEAM, team));
  }

  private Commit count(CommitBuilder commit, int counter) {
    return commit.put(vertex(COUNTER, counter), it -> it.add("count", 1)).build();
  }

  /** Skewed toward the first accounts. */
  private int account(RandomGenerator random) {
    double draw = random.nextDouble();
    return (int) (draw * draw * believedTeam.length());
  }

  private VertexId vertex(String label, int number) {
    return new VertexId(label, firstId + number);
  }
}
