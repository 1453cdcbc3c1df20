package dev.abreast.server;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toUnmodifiableSet;

import dev.abreast.cypher.Query;
import dev.abreast.graph.Verdicts;
import dev.abreast.live.LiveEngine;
import dev.abreast.live.budget.Account;
import dev.abreast.live.console.Console;
import dev.abreast.live.console.Lane;
import dev.abreast.live.console.Outlet;
import dev.abreast.live.terms.Caller;
import dev.abreast.live.terms.Refusals;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import dev.abreast.model.Freshness;
import dev.abreast.model.Guard;
import dev.abreast.model.Limits;
import dev.abreast.model.Member;
import dev.abreast.model.MemberResult;
import dev.abreast.protocol.Protocol;
import dev.abreast.protocol.Request;
import dev.abreast.protocol.Response;
import dev.abreast.protocol.ResponseJson;
import dev.abreast.replication.voter.GuardViews;
import dev.abreast.transaction.HeapBytes;
import dev.abreast.transaction.Program;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Watches the guards of one commit as a group, the way that a client would. So it shares views with
 * the node's consoles, and each view is under the same limits. Consoles that fill the node do not
 * keep it out. Its lane's thread owns all but the volatile fields.
 *
 * <p>A guard that reads claims may be the permission for those after it. As in the log, they run
 * only once it holds, or their cost would tell of rows that the caller may not see. Each change of
 * a group takes a revision, so such guards first start in groups of their own, the scouts, and then
 * join the one group together.
 */
final class GuardConsole implements GuardViews, Outlet {
  private static final long GROUP_ID = 1;

  private static final Failure NO_ROOM =
      new Failure(ErrorCode.OVERLOADED, "the guards of other commits take up the memory");

  private final Lane lane;
  private final GuardRoom room;
  private final Account account = Account.forGuards();
  private final Map<String, Guard.ByQuery> guards = new LinkedHashMap<>();
  private final GuardResults results = new GuardResults();
  private final Map<String, @Nullable Failure> objections = new LinkedHashMap<>();
  private @Nullable Console console;

  /** How many of the guards, from the first, have been started. */
  private int asked;

  /** Those that only scouts have been asked for, and what they have answered. */
  private final Map<String, Member> scouted = new LinkedHashMap<>();

  private final GuardResults reports = new GuardResults();
  private final Set<String> objectors = new HashSet<>();
  private final List<Long> scouts = new ArrayList<>();
  private int scoutsSent;

  private long guardBytes;
  private long heldBytes;

  /** Pushes may still arrive, until its console has closed. */
  private boolean isReleased;

  private long revision = -1;
  private long wantedRevision = -1;
  private Consumer<Verdicts> answer = _ -> {};
  private volatile boolean isReady;
  private volatile boolean readClock;
  private volatile @Nullable Failure failure;

  GuardConsole(Lane lane, GuardRoom room, byte[] commit) {
    this.room = room;
    this.lane = lane;
    lane.execute(() -> attempt(() -> subscribe(Verdicts.guardsOf(commit))));
  }

  /** Parameters or rows that can't be read back refuse the commit, and must not halt the leader. */
  private void attempt(Runnable step) {
    try {
      if (failure == null && !isReleased) {
        step.run();
        weigh();
      }
    } catch (RuntimeException e) {
      fail(Refusals.of(e));
    }
  }

  private void weigh() {
    long before = heldBytes;
    heldBytes = (console == null ? 0 : guardBytes) + results.bytes() + reports.bytes();
    if (!room.resize(before, heldBytes)) {
      fail(NO_ROOM);
      release();
    }
  }

  /** Only the first counts. Once its group has ended, every request for it is refused too. */
  private void fail(Failure cause) {
    if (failure == null) {
      failure = cause;
    }
  }

  private void subscribe(List<Guard.ByQuery> all) {
    if (all.size() > Limits.MEMBERS_IN_GROUP) {
      failure =
          new Failure(
              ErrorCode.TOO_LARGE,
              "a commit has at most " + Limits.MEMBERS_IN_GROUP + " guards by query");
      return;
    }
    for (Guard.ByQuery guard : all) {
      String name = "query guard " + guards.size();
      guards.put(name, guard);
      objections.put(name, null);
    }
    readClock =
        all.stream()
            .anyMatch(guard -> LiveEngine.readsClock(Program.parse(guard.query(), false).shape()));
    guardBytes =
        all.stream()
            .mapToLong(
                guard -> HeapBytes.deep(List.of(guard.query().query(), guard.query().params())))
            .sum();
    console = lane.open(this);
    console.account = account;
    console.rowlessMembers =
        guards.keySet().stream()
            .filter(name -> !(guards.get(name) instanceof Guard.Unchanged))
            .collect(toUnmodifiableSet());
    console.setCaller(Caller.BOUND);
    console.handle(subscription(GROUP_ID, nextMembers()));
  }

  private static Request subscription(long id, Map<String, Member> members) {
    return new Request.Subscribe(
        id, members, 0, Protocol.NONE, null, Freshness.DEFAULT_WAIT_MILLIS);
  }

  /**
   * Takes the next guards, up to one that may be a permission. Its repeats with other parameters go
   * with it, since each checks the claims for itself.
   */
  private Map<String, Member> nextMembers() {
    Map<String, Member> members = new LinkedHashMap<>();
    String permission = null;
    for (var next : List.copyOf(guards.entrySet()).subList(asked, guards.size())) {
      Guard.ByQuery guard = next.getValue();
      if (permission != null && !permission.equals(guard.query().query())) {
        break;
      }
      members.put(next.getKey(), guard.query());
      if (!(guard instanceof Guard.Unchanged) && readsClaims(guard)) {
        permission = guard.query().query();
      }
    }
    asked += members.size();
    return members;
  }

  private static boolean readsClaims(Guard.ByQuery guard) {
    return guard.query().params().keySet().stream().anyMatch(Query::isClaim);
  }

  /** Whether the guards so far decide the commit: one of them objects, or there are no more. */
  private boolean isDecided() {
    return results.size() == guards.size()
        || objections.values().stream().anyMatch(Objects::nonNull);
  }

  private void askForMore() {
    if (console == null || results.size() + reports.size() < asked || isDecided()) {
      return;
    }
    if (objectors.isEmpty()) {
      Map<String, Member> next = nextMembers();
      scouted.putAll(next);
      if (asked < guards.size()) {
        scouts.add(GROUP_ID + ++scoutsSent);
        console.handle(subscription(scouts.getLast(), next));
        return;
      }
    }
    var join = new Request.Modify(GROUP_ID, new LinkedHashMap<>(scouted), List.of());
    scouted.clear();
    reports.clear();
    objectors.clear();
    console.handle(join);
  }

  /** Scouts keep their views running until the group has taken those over. */
  private void dismissScouts() {
    while (console != null && results.size() == asked && !scouts.isEmpty()) {
      console.handle(new Request.Unsubscribe(scouts.removeLast()));
    }
  }

  @Override
  public boolean isReady() {
    return isReady;
  }

  @Override
  public long stepsToFollow() {
    return account.stepsToFollow;
  }

  @Override
  public boolean readClock() {
    return readClock;
  }

  @Override
  public @Nullable Failure failure() {
    return failure;
  }

  @Override
  public void verdictsAt(long wanted, Consumer<Verdicts> then) {
    lane.execute(() -> {
      wantedRevision = wanted;
      answer = then;
      if (revision < wanted && console != null) {
        console.handle(new Request.Sync(GROUP_ID, wanted));
      } else {
        answerIfThere();
      }
    });
  }

  @Override
  public void close() {
    lane.execute(this::release);
  }

  private void release() {
    isReleased = true;
    if (console != null) {
      Console closing = console;
      // It may be in the middle of a push.
      lane.execute(closing::close);
      console = null;
      isReady = false;
    }
    // The timer of a hold may keep this object a while longer.
    List.of(guards, scouted).forEach(Map::clear);
    List.of(results, reports).forEach(GuardResults::clear);
    weigh();
  }

  @Override
  public boolean isWritable() {
    return true;
  }

  @Override
  public void send(byte[] bytes, int offset, int length) {
    attempt(() -> take(ResponseJson.decode(bytes, offset, length)));
  }

  private void take(@Nullable Response response) {
    switch (response) {
      case Response.Snapshot snapshot when snapshot.id() != GROUP_ID -> {
        snapshot.members().forEach(this::report);
        lane.execute(() -> attempt(this::askForMore));
      }
      case Response.Delta delta when delta.id() != GROUP_ID ->
          delta
              .members()
              .forEach((name, change) -> {
                if (reports.has(name)) {
                  report(name, change.applyTo(reports.get(name)));
                }
              });
      case Response.Snapshot snapshot -> {
        snapshot.members().forEach(this::update);
        reach(snapshot.revision());
      }
      case Response.Delta delta -> {
        delta.members().forEach((name, change) -> update(name, change.applyTo(results.get(name))));
        reach(delta.revision());
      }
      case Response.Refused refused -> fail(refused.failure());
      case null, default -> {}
    }
  }

  @Override
  public void flush() {}

  private void update(String name, MemberResult result) {
    Guard.ByQuery guard = requireNonNull(guards.get(name));
    results.put(name, guard, result);
    objections.put(name, Verdicts.objection(guard, result));
  }

  private void report(String name, MemberResult result) {
    if (scouted.containsKey(name)) {
      Guard.ByQuery guard = requireNonNull(guards.get(name));
      reports.put(name, guard, result);
      objectors.remove(name);
      if (Verdicts.objection(guard, result) != null) {
        objectors.add(name);
      }
    }
  }

  private void reach(long pushed) {
    revision = pushed;
    if (!scouts.isEmpty()) {
      lane.execute(this::dismissScouts);
    }
    if (isDecided()) {
      isReady = true;
      answerIfThere();
    } else {
      lane.execute(() -> attempt(this::askForMore));
    }
  }

  private void answerIfThere() {
    if (console != null && revision == wantedRevision && failure == null && isDecided()) {
      answer.accept(new Verdicts(revision, new ArrayList<>(objections.values()), readClock));
    }
  }
}
