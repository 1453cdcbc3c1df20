package dev.abreast.kit.bank;

import static java.util.Objects.requireNonNull;

import dev.abreast.kit.check.Model;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.Committed;
import dev.abreast.model.EdgePattern;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import dev.abreast.model.Guard;
import dev.abreast.model.Member;
import dev.abreast.model.MemberResult;
import dev.abreast.model.Outcome;
import dev.abreast.model.Rows;
import dev.abreast.model.VertexId;
import dev.abreast.protocol.Response;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The {@link Bank} at every revision, and its panels written out by hand. It knows only the commits
 * that the bank makes, which lets it keep up with a cluster; a test holds it to the naive
 * evaluator.
 */
public final class Ledger implements Model {
  private static final class Item {
    final long id;
    final int number;

    /** An account's balance, or a counter's count. */
    final Versions amount = new Versions();

    /** An account's team, by its number. */
    final Versions team = new Versions();

    /** A team's accounts in order of id, by their place in {@link Ledger#rosters}. */
    final Versions roster = new Versions();

    Item(long id, int number) {
      this.id = id;
      this.number = number;
    }
  }

  private static final Item NEVER_WRITTEN = new Item(0, -1);

  private final Map<VertexId, Item> byName = new HashMap<>();
  private final List<Item> byNumber = new ArrayList<>();
  private final List<List<Item>> rosters = new ArrayList<>();
  private final LongArrayList times = new LongArrayList();
  private long firstRevision;

  @Override
  public boolean apply(Commit commit, long revision, long timeMillis) {
    firstRevision = times.isEmpty() ? revision : firstRevision;
    while (firstRevision + times.size() < revision) {
      times.add(UNKNOWN_TIME);
    }
    times.add(timeMillis);
    boolean isSound = outcomeAfter(revision - 1, timeMillis, commit) instanceof Committed;
    for (Change change : commit.changes()) {
      switch (change) {
        case Change.Put put -> {
          for (Number added : put.update().add().values()) {
            Versions amount = item(put.vertex()).amount;
            int before = amount.at(revision);
            amount.set(revision, (before == Versions.ABSENT ? 0 : before) + added.intValue());
          }
        }
        case Change.Delete delete -> {
          leave(item(delete.vertex()), revision);
          item(delete.vertex()).amount.set(revision, Versions.ABSENT);
        }
        case Change.Cypher _ -> throw new IllegalArgumentException("the load sends no Cypher");
        case Change.Unlink unlink -> leave(item(requireNonNull(unlink.edges().from())), revision);
        case Change.Link link -> join(item(link.edge().from()), item(link.edge().to()), revision);
      }
    }
    return isSound;
  }

  @Override
  public Outcome outcomeAfter(long revision, long timeMillis, Commit commit) {
    for (int i = 0; i < commit.guards().size(); i++) {
      var edge = (EdgePattern) ((Guard.Exists) commit.guards().get(i)).target();
      Item account = item(requireNonNull(edge.from()));
      if (account.team.at(revision) != item(requireNonNull(edge.to())).number) {
        return new Failure(ErrorCode.GUARD_FAILED, "", i, revision, Failure.NONE);
      }
    }
    return new Committed(revision + 1, timeMillis);
  }

  @Override
  public long timeMillis(long revision) {
    long place = revision - firstRevision;
    return place >= 0 && place < times.size() ? times.getLong((int) place) : UNKNOWN_TIME;
  }

  @Override
  public boolean agreesWith(Response.Revision told) {
    return told.changes().stream().allMatch(it -> happenedAt(it, told.revision()));
  }

  @Override
  public boolean countsCommits(Member member) {
    return Panel.of(member) == Panel.COUNTER;
  }

  private boolean happenedAt(Change change, long revision) {
    return switch (change) {
      case Change.Put put ->
          put.update().set().values().stream()
              .filter(Long.class::isInstance)
              .allMatch(value -> became(item(put.vertex()).amount, (Long) value, revision));
      case Change.Link link ->
          item(link.edge().from()).team.at(revision) == item(link.edge().to()).number;
      case Change.Delete _, Change.Unlink _, Change.Cypher _ -> true;
    };
  }

  private static boolean became(Versions versions, long value, long revision) {
    return versions.at(revision) == value && versions.at(revision - 1) != value;
  }

  /** It changes nothing, so threads may share it. */
  @Override
  public MemberResult result(Member member, long revision) {
    Panel panel = Panel.of(member);
    return new Rows(
        panel.columns,
        rows(panel, member, revision).stream()
            .map(Collections::<@Nullable Object>unmodifiableList)
            .toList());
  }

  private static long parameter(Member member, String name) {
    return (Long) requireNonNull(member.params().get(name));
  }

  private List<List<Long>> rows(Panel panel, Member member, long revision) {
    long id = parameter(member, "id");
    return switch (panel) {
      case ROSTER ->
          accounts(id, revision).stream().map(it -> List.of(it.id, amount(it, revision))).toList();
      case TOTAL -> {
        List<Item> accounts = accounts(id, revision);
        long total = accounts.stream().mapToLong(it -> amount(it, revision)).sum();
        yield List.of(List.of((long) accounts.size(), total));
      }
      case RICHEST ->
          accounts(id, revision).stream()
              .map(it -> List.of(amount(it, revision), it.id))
              .filter(row -> row.getFirst() > 0)
              .sorted(Comparator.comparingLong(row -> -row.getFirst()))
              .limit(2)
              .toList();
      case TEAMMATES -> {
        int number = find(new VertexId(Bank.ACCOUNT, id)).team.at(revision);
        if (number == Versions.ABSENT) {
          yield List.of();
        }
        Item team = byNumber.get(number);
        yield roster(team, revision).stream()
            .filter(other -> other.id != id)
            .map(other -> List.of(team.id, other.id))
            .toList();
      }
      case COUNTER -> {
        long count = amount(find(new VertexId(Bank.COUNTER, id)), revision);
        yield count == Versions.ABSENT ? List.of() : List.of(List.of(count));
      }
      case STRAIN -> {
        long count = Math.max(0, amount(find(new VertexId(Bank.COUNTER, id)), revision));
        yield List.of(
            List.of(
                count * parameter(member, "own") + Bank.STEPS_A_STRAIN * count * (count + 1) / 2));
      }
    };
  }

  private void leave(Item account, long revision) {
    int number = account.team.at(revision);
    if (number != Versions.ABSENT) {
      Item team = byNumber.get(number);
      var accounts = new ArrayList<>(roster(team, revision));
      accounts.remove(account);
      setRoster(team, accounts, revision);
      account.team.set(revision, Versions.ABSENT);
    }
  }

  private void join(Item account, Item team, long revision) {
    var accounts = new ArrayList<>(roster(team, revision));
    accounts.add(account);
    accounts.sort(Comparator.comparingLong(it -> it.id));
    setRoster(team, accounts, revision);
    account.team.set(revision, team.number);
  }

  private void setRoster(Item team, List<Item> accounts, long revision) {
    team.roster.set(revision, rosters.size());
    rosters.add(List.copyOf(accounts));
  }

  private List<Item> accounts(long teamId, long revision) {
    return roster(find(new VertexId(Bank.TEAM, teamId)), revision);
  }

  private List<Item> roster(Item team, long revision) {
    int place = team.roster.at(revision);
    return place == Versions.ABSENT ? List.of() : rosters.get(place);
  }

  private static long amount(Item item, long revision) {
    return item.amount.at(revision);
  }

  private Item find(VertexId name) {
    return byName.getOrDefault(name, NEVER_WRITTEN);
  }

  private Item item(VertexId name) {
    return byName.computeIfAbsent(
        name,
        _ -> {
          byNumber.add(new Item((Long) name.id(), byNumber.size()));
          return byNumber.getLast();
        });
  }
}
