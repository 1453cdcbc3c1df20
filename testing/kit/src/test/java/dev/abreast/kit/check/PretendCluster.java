package dev.abreast.kit.check;

import static dev.abreast.protocol.Protocol.NONE;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.abreast.kit.bank.Bank;
import dev.abreast.kit.history.Event;
import dev.abreast.kit.history.MemorySample;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.Committed;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import dev.abreast.model.Freshness;
import dev.abreast.model.Member;
import dev.abreast.model.MemberResult;
import dev.abreast.model.Outcome;
import dev.abreast.model.RetryKey;
import dev.abreast.model.Rows;
import dev.abreast.model.Update;
import dev.abreast.model.VertexId;
import dev.abreast.oracle.NaiveEvaluator;
import dev.abreast.oracle.NaiveStore;
import dev.abreast.protocol.MemberUpdate;
import dev.abreast.protocol.Request;
import dev.abreast.protocol.RequestJson;
import dev.abreast.protocol.Response;
import dev.abreast.protocol.ResponseJson;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/** Makes the record of a small run from the naive store and evaluator, with one bug or none. */
final class PretendCluster {
  private static final int WRITER = 0;
  private static final int READER = 1;
  private static final int CONSOLE = 2;
  private static final int FOLLOWER = 3;
  private static final int STEPS = 300;

  private final Bug bug;
  private final Consumer<Event> record;
  private final NaiveStore store = new NaiveStore();
  private final Bank bank = new Bank(1000, 10);
  private final SplittableRandom random = new SplittableRandom(1);
  private final Map<String, Member> watched = bank.console(2, random);
  private final List<Runnable> delayed = new ArrayList<>();
  private long millis;
  private long lastId;
  private long pushed;
  private int step;

  PretendCluster(Bug bug, Consumer<Event> record) {
    this.bug = bug;
    this.record = record;
  }

  void run() {
    bank.opening().forEach(this::commit);
    retry();
    send(CONSOLE, new Request.Subscribe(1, watched));
    receive(CONSOLE, new Response.Subscribed(1));
    snapshot(1);
    for (step = 1; step <= STEPS; step++) {
      millis += 50;
      commit(step % 50 == 0 ? bank.hot() : bank.next(0, random));
      if (step % 5 == 0) {
        push();
        read(step % 2 == 0 ? bank.counters() : bank.console(3, random));
        retry();
      }
    }
    if (has(Bug.REPEATS_A_PUSH_AFTER_A_RESUME)) {
      send(CONSOLE, new Request.Subscribe(2, watched, NONE, pushed, "f", 0));
      snapshot(2);
    }
    feed();
    if (has(Bug.CRASHES) || has(Bug.FAILS_A_COMMIT_IN_A_RESTART)) {
      note(has(Bug.CRASHES) ? Event.Kind.NODE_FAILED : Event.Kind.COMMIT_FAILED);
    }
    idle();
    note(Event.Kind.SETTLED);
  }

  private void retry() {
    delayed.forEach(Runnable::run);
    delayed.clear();
  }

  /** Ten minutes in which a node's memory has bursts and one lasting step, and perhaps a leak. */
  private void idle() {
    for (int sample = 0; sample < 30; sample++) {
      millis += 20_000;
      long mib = 100 + (sample % 3 == 0 ? 10L * sample : 0) + (sample > 15 ? 50 : 0);
      long leaked = has(Bug.LEAKS_MEMORY) ? sample : 0;
      String text = new MemorySample("node", (mib + leaked) << 20).toString();
      record.accept(new Event(Event.Kind.MEMORY, Event.NOBODY, millis, text.getBytes(UTF_8)));
    }
  }

  /** Bugs show in the second half of the run. */
  private boolean has(Bug wanted) {
    return bug == wanted && step > STEPS / 2;
  }

  private void commit(Commit body) {
    long id = ++lastId;
    var request = new Request.Commit(id, body.withRetryKey(new RetryKey("w", id)));
    send(WRITER, request);
    if (has(Bug.NEVER_ANSWERS_A_COMMIT) && step == STEPS) {
      return;
    }
    Outcome outcome = apply(body);
    if (has(Bug.APPLIES_WHAT_IT_CALLED_UNAVAILABLE) || step % 7 == 0) {
      ErrorCode code = step % 7 == 0 ? ErrorCode.UNKNOWN_OUTCOME : ErrorCode.UNAVAILABLE;
      receive(WRITER, Response.of(id, new Failure(code, "try again")));
    } else {
      receive(WRITER, Response.of(id, outcome));
    }
    delayed.add(() -> {
      send(WRITER, request);
      if (has(Bug.FORGETS_AN_OUTCOME)) {
        receive(WRITER, Response.of(id, new Failure(ErrorCode.OUTCOME_FORGOTTEN, "")));
      } else {
        receive(WRITER, Response.of(id, has(Bug.ANSWERS_A_RETRY_AFRESH) ? apply(body) : outcome));
      }
    });
  }

  private Outcome apply(Commit body) {
    if (has(Bug.REFUSES_A_GUARD_THAT_HOLDS) && !body.guards().isEmpty()) {
      return new Failure(ErrorCode.GUARD_FAILED, "no", 0, newest(), NONE);
    }
    var changes = new ArrayList<>(body.changes());
    if (has(Bug.LOSES_A_COMMIT)) {
      changes.clear();
    } else if (has(Bug.APPLIES_A_COMMIT_TWICE)) {
      changes.addAll(body.changes());
    }
    var applied = new Commit(has(Bug.IGNORES_GUARDS) ? List.of() : body.guards(), changes);
    Outcome outcome = store.apply(millis, applied);
    if (!(outcome instanceof Committed(long revision, long timeMillis, var _))) {
      if (has(Bug.SPENDS_A_REVISION_ON_A_REFUSAL)) {
        store.apply(millis, Commit.of());
      }
      return outcome;
    }
    return new Committed(
        has(Bug.REPEATS_A_REVISION) ? revision - 1 : revision,
        has(Bug.TURNS_TIME_BACK) ? timeMillis - 1000 : timeMillis);
  }

  private void snapshot(long id) {
    pushed = bug == Bug.SUBSCRIBES_TO_OLD_DATA ? newest() - 1 : newest();
    var members = evaluate(watched, pushed);
    receive(
        CONSOLE, new Response.Snapshot(id, pushed, time(pushed), NONE, NONE, NONE, "f", members));
  }

  private void push() {
    if (has(Bug.STOPS_PUSHING_BUT_SAYS_ALIVE)) {
      receive(CONSOLE, new Response.Alive());
    }
    if (has(Bug.STOPS_PUSHING_BUT_SAYS_ALIVE) || has(Bug.LEAVES_A_CONSOLE_BEHIND)) {
      return;
    }
    Map<String, MemberResult> held = evaluate(watched, pushed);
    var changed = new LinkedHashMap<String, MemberUpdate>();
    evaluate(watched, has(Bug.MISLABELS_PUSHES) ? newest() - 1 : newest())
        .forEach((name, result) -> {
          if (!result.equals(held.get(name))) {
            changed.put(name, new MemberUpdate.Whole(result));
          }
        });
    if (has(Bug.LEAVES_OUT_A_CHANGED_MEMBER)) {
      changed.pollFirstEntry();
    }
    long first = pushed + 1;
    while (first < newest()
        && (has(Bug.HIDES_HOW_OLD_A_CHANGE_IS) || evaluate(watched, first).equals(held))) {
      first++;
    }
    long base = has(Bug.GIVES_A_WRONG_BASE) ? pushed - 1 : pushed;
    pushed = newest();
    long version = has(Bug.REPEATS_A_VERSION) ? 0 : NONE;
    String fingerprint = version == NONE ? null : "f";
    receive(
        CONSOLE,
        new Response.Delta(
            1, pushed, base, time(pushed), NONE, first, version, fingerprint, changed));
  }

  /** Tells of the writer's counter at every revision. */
  private void feed() {
    send(FOLLOWER, new Request.Changes(1, 1));
    var revisions = new ArrayList<Response.Revision>();
    for (long revision = 2; revision <= newest(); revision++) {
      long shown = has(Bug.FEEDS_A_CHANGE_LATE) ? revision - 1 : revision;
      List<Change> changes = List.of();
      if (!count(shown).equals(count(shown - 1))) {
        var update = Update.setting(Map.of("count", count(shown).getFirst().getFirst()));
        changes = List.of(new Change.Put(new VertexId(Bank.COUNTER, 1000), update));
      }
      revisions.add(new Response.Revision(revision, time(revision), changes));
    }
    if (has(Bug.SKIPS_A_REVISION_IN_THE_FEED)) {
      revisions.remove(10);
    }
    receive(FOLLOWER, new Response.Changed(1, revisions));
  }

  private List<List<Object>> count(long revision) {
    return ((Rows) evaluate(bank.counters(), revision).get("counter0")).rows();
  }

  private void read(Map<String, Member> members) {
    long id = ++lastId;
    send(READER, new Request.Query(id, members, new Freshness.Latest(), 0));
    if (has(Bug.BLAMES_A_SOUND_REQUEST)) {
      receive(READER, new Response.Refused(id, new Failure(ErrorCode.BAD_QUERY, "no")));
      return;
    }
    long label = has(Bug.READS_OLD_DATA) ? newest() - 3 : newest();
    var results = evaluate(members, has(Bug.MISLABELS_READS) ? label - 3 : label);
    receive(READER, new Response.Result(id, label, time(label), results));
  }

  private Map<String, MemberResult> evaluate(Map<String, Member> members, long revision) {
    var results = new LinkedHashMap<String, MemberResult>();
    members.forEach(
        (name, it) -> results.put(name, NaiveEvaluator.evaluate(it, store.at(revision))));
    return results;
  }

  private long newest() {
    return store.newest().revision();
  }

  private long time(long revision) {
    return store.at(revision).timeMillis();
  }

  private void send(int client, Request request) {
    record.accept(new Event(Event.Kind.SENT, client, millis, RequestJson.encode(request)));
  }

  private void receive(int client, Response response) {
    record.accept(new Event(Event.Kind.RECEIVED, client, millis, ResponseJson.encode(response)));
  }

  private void note(Event.Kind kind) {
    record.accept(new Event(kind, Event.NOBODY, millis, new byte[0]));
  }
}
