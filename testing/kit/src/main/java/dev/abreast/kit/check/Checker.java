package dev.abreast.kit.check;

import static java.util.Objects.requireNonNull;

import dev.abreast.kit.check.StalenessChecker.Excuses;
import dev.abreast.kit.history.Event;
import dev.abreast.kit.history.Tap;
import dev.abreast.model.Commit;
import dev.abreast.model.Committed;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import dev.abreast.model.Freshness;
import dev.abreast.protocol.ProtocolViolation;
import dev.abreast.protocol.Request;
import dev.abreast.protocol.RequestJson;
import dev.abreast.protocol.Response;
import dev.abreast.protocol.ResponseJson;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.io.PrintStream;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Takes a record's events in order, pairs answers with requests, and hands them to the checks. */
public final class Checker implements Consumer<Event> {
  /** Nodes move consoles at any time, so a record may end this soon after a handover has begun. */
  private static final long YOUNG_HANDOVER_MILLIS = 2_000;

  private record Asked(Request request, long acknowledgedRevision) {}

  /** A group's newest subscription. */
  private record Attempt(GroupChecker group, Excuses excuses, long sentMillis) {}

  private static final class ClientState {
    final Map<Long, Asked> calls = new HashMap<>();
    final Map<Long, Attempt> attempts = new HashMap<>();

    final Set<Long> endedIds = new HashSet<>();

    /** By id, the syncs and modifies sent. Each may cross its group's end, and then finds none. */
    final Long2IntOpenHashMap mayCrossTheEnd = new Long2IntOpenHashMap();

    String node = "no node";
    @Nullable String cluster;
    boolean stalls;
    boolean hasLeft;
    long backlogMillis;
    @Nullable Long committedMillis;
    @Nullable FeedChecker feed;
  }

  public final CommitChecker commits;

  private final Verdict verdict;
  private final Replay replay;
  private final Predicate<Failure> excused;
  private final MemoryChecker memory;
  private final StalenessChecker staleness;
  private final RunningClock running = new RunningClock();
  private final Delays pauses = new Delays("longest pause of any writer");
  private final Delays ages = new Delays("longest that any console was out of date");
  private final Map<Integer, ClientState> clients = new HashMap<>();
  private long position;
  private long newestRevision;
  private long acknowledgedRevision;
  private boolean settled;

  /** {@code excused} are the errors that any sound request may get. */
  public Checker(Replay replay, Predicate<Failure> excused) {
    this.replay = replay;
    this.excused = excused;
    verdict = replay.verdict;
    commits = new CommitChecker(replay);
    memory = new MemoryChecker(verdict);
    staleness = new StalenessChecker(replay);
  }

  /** The highest revision that any writer has been told of. */
  public long acknowledgedRevision() {
    return acknowledgedRevision;
  }

  /** A client's group is known by its members' names. Null if it has subscribed to none such. */
  public @Nullable GroupChecker group(int client, Set<String> names) {
    return client(client).attempts.values().stream()
        .map(attempt -> attempt.group)
        .filter(group -> group.hasMembers(names))
        .findAny()
        .orElse(null);
  }

  @Override
  public void accept(Event event) {
    if (settled) {
      return;
    }
    if (event.kind() == Event.Kind.PAUSED) {
      running.onPause(event.millis(), Long.parseLong(event.text()));
    }
    staleness.onTime(running.at(event.millis()), acknowledgedRevision);
    ClientState client = client(event.client());
    var seen = new Seen(event, position++, client.node, newestRevision, acknowledgedRevision);
    switch (event.kind()) {
      case SENT -> onSent(client, seen);
      case RECEIVED -> {
        onReceived(client, seen);
        client.backlogMillis = 0;
      }
      case BACKLOG -> client.backlogMillis = Long.parseLong(event.text());
      case OPENED -> {
        client.node = event.text();
        client.attempts.values().forEach(attempt -> attempt.excuses.onEnded());
      }
      case LEFT -> client.hasLeft = true;
      case STALLS -> client.stalls = true;
      case FAULT -> {
        pauses.onFault(event.text());
        ages.onFault(event.text());
      }
      case NODE_FAILED -> verdict.check(Promise.NODES_RECOVER, false, seen, () -> "");
      case COMMIT_FAILED -> verdict.check(Promise.RESTARTS_FAIL_NO_COMMIT, false, seen, () -> "");
      case MEMORY -> memory.onSample(seen);
      case PAUSED -> {} // The clock has taken it.
      case SETTLED -> onSettled(seen);
    }
  }

  /** Prints the summary, once a record that should have settled is over. */
  public Verdict finish(PrintStream out) {
    verdict.check(Promise.EVERYTHING_SETTLES, settled, () -> "the run was cut short");
    replay.comparisons.judge();
    pauses.print(out);
    ages.print(out);
    if (running.pausedMillis() > 0) {
      out.printf("the recording process was paused for %,d ms%n", running.pausedMillis());
    }
    verdict.print(out);
    return verdict;
  }

  private ClientState client(int number) {
    return clients.computeIfAbsent(number, _ -> new ClientState());
  }

  private void onSent(ClientState client, Seen seen) {
    byte[] json = seen.event().body();
    Request request = RequestJson.decode(json, 0, json.length, client.cluster);
    switch (request) {
      case Request.Commit(long id, Commit commit, _) -> {
        client.calls.put(id, new Asked(request, acknowledgedRevision));
        commits.onSent(requireNonNull(commit.retryKey()), seen);
      }
      case Request.Query _ ->
          client.calls.put(request.id(), new Asked(request, acknowledgedRevision));
      case Request.Subscribe subscribe -> {
        GroupChecker known = group(seen.client(), subscribe.members().keySet());
        var attempt =
            new Attempt(
                known == null ? new GroupChecker(replay, null) : known,
                new Excuses(),
                seen.millis());
        client.attempts.values().removeIf(earlier -> earlier.group.equals(known));
        client.attempts.put(subscribe.id(), attempt);
        attempt.group.onSubscribe(subscribe, acknowledgedRevision);
      }
      case Request.Modify modify -> {
        client.mayCrossTheEnd.addTo(modify.id(), 1);
        requireNonNull(client.attempts.get(modify.id())).group.onModify(modify);
      }
      case Request.Sync sync -> client.mayCrossTheEnd.addTo(sync.id(), 1);
      case Request.Changes changes -> client.feed = new FeedChecker(replay, changes);
      default -> {}
    }
  }

  private void onReceived(ClientState client, Seen seen) {
    Response response;
    try {
      response = ResponseJson.decode(seen.event().body(), 0, seen.event().body().length);
    } catch (ProtocolViolation e) {
      verdict.check(Promise.ANSWERS_FIT_REQUESTS, false, seen, e::toString);
      return;
    }
    if (response instanceof Response.Hello hello) {
      client.cluster = hello.cluster();
    }
    Asked asked = client.calls.remove(response.id());
    Request request = asked == null ? null : asked.request();
    verdict.check(
        Promise.ANSWERS_FIT_REQUESTS,
        fits(response, request, client),
        seen,
        () -> "it answers " + request);
    if (request instanceof Request.Commit commit) {
      onCommitAnswered(client, commit.commit(), response, seen);
    } else if (asked != null
        && request instanceof Request.Query query
        && response instanceof Response.Result result) {
      var read =
          new GroupChecker.State(
              result.revision(), result.timeMillis(), "", query.members(), result.members());
      replay.checkRead(query.freshness(), asked.acknowledgedRevision(), read, seen);
      newestRevision = Math.max(newestRevision, result.revision());
    } else if (client.feed != null && response instanceof Response.Changed changed) {
      client.feed.onChanged(changed, seen);
    } else {
      onGroupNews(client, response, seen);
    }
  }

  private boolean fits(Response response, @Nullable Request request, ClientState client) {
    Attempt attempt = client.attempts.get(response.id());
    return switch (response) {
      case Response.Committed _ -> request instanceof Request.Commit;
      case Response.Result _ -> request instanceof Request.Query;
      case Response.Push _ -> attempt != null && !client.endedIds.contains(response.id());
      case Response.Refused refused -> {
        ErrorCode code = refused.failure().code();
        yield switch (code) {
          case OUTCOME_FORGOTTEN, UNKNOWN_OUTCOME -> request instanceof Request.Commit;
          case COMPACTED ->
              request == null
                  ? attempt == null && client.feed != null
                  : request instanceof Request.Query it
                      && it.freshness() instanceof Freshness.Exactly;
          case BAD_REQUEST ->
              client.endedIds.contains(response.id())
                  && client.mayCrossTheEnd.addTo(response.id(), -1) > 0;
          case BAD_QUERY ->
              refused.isModify() && attempt != null && isFaulty(attempt.group.openModify());
          default ->
              excused.test(refused.failure())
                  || (request instanceof Request.Commit && CommitChecker.isOutcome(code));
        };
      }
      default -> request == null;
    };
  }

  private static boolean isFaulty(Request.@Nullable Modify modify) {
    return modify != null && modify.set().containsValue(GroupChecker.FAULTY);
  }

  private void onCommitAnswered(ClientState client, Commit commit, Response response, Seen seen) {
    if (response instanceof Response.Committed it) {
      commits.onAnswered(commit, new Committed(it.revision(), it.timeMillis()), seen);
      if (client.committedMillis != null) {
        pauses.add(seen.millis() - client.committedMillis);
      }
      client.committedMillis = seen.millis();
      acknowledgedRevision = Math.max(acknowledgedRevision, it.revision());
      newestRevision = Math.max(newestRevision, it.revision());
    } else if (response instanceof Response.Refused refused) {
      commits.onAnswered(commit, refused.failure(), seen);
    }
  }

  private void onGroupNews(ClientState client, Response response, Seen seen) {
    Attempt attempt = client.attempts.get(response.id());
    long millis = running.at(seen.millis());
    if (attempt != null) {
      switch (response) {
        case Response.Subscribed _ -> attempt.excuses.onSubscribed(millis);
        case Response.Lagging _ -> attempt.excuses.onLagging(millis);
        case Response.Refused refused when refused.isModify() -> attempt.group.onModifyRefused();
        case Response.Refused _, Response.Unsubscribed _ -> {
          attempt.excuses.onEnded();
          client.endedIds.add(response.id());
        }
        case Response.Push push -> {
          attempt.group.onPush(push, seen);
          attempt.excuses.onPush(millis);
          newestRevision = Math.max(newestRevision, push.revision());
          if (!client.stalls && push.first() > 0) {
            ages.add(millis - staleness.acknowledgedAtMillis(push.first()));
          }
        }
        default -> {}
      }
    }
    for (Attempt each : client.attempts.values()) {
      GroupChecker.State held = each.group.state();
      if (held != null && !client.stalls) {
        staleness.check(held, each.excuses, running.at(seen.millis() - client.backlogMillis), seen);
      }
    }
  }

  private void onSettled(Seen seen) {
    settled = true;
    commits.onSettled();
    clients.values().removeIf(client -> client.hasLeft);
    clients.forEach((number, client) -> {
      for (Attempt attempt : client.attempts.values()) {
        GroupChecker.State held = attempt.group.state();
        boolean isYoungHandover =
            Tap.isHandover(number) && seen.millis() - attempt.sentMillis <= YOUNG_HANDOVER_MILLIS;
        verdict.check(
            Promise.EVERYTHING_SETTLES,
            held == null ? isYoungHandover : held.revision() >= acknowledgedRevision,
            seen,
            () ->
                "client %d ended with %s, short of %d"
                    .formatted(number, held, acknowledgedRevision));
      }
    });
  }
}
