package dev.abreast.faults.check;

import dev.abreast.faults.history.Event;
import dev.abreast.faults.load.Panel;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Freshness;
import dev.abreast.model.Member;
import dev.abreast.protocol.ProtocolViolation;
import dev.abreast.protocol.Request;
import dev.abreast.protocol.RequestJson;
import dev.abreast.protocol.Response;
import dev.abreast.protocol.ResponseJson;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.PrintStream;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Takes a record's events in order, pairs answers with requests, and hands them to the checks. */
public final class Checker implements Consumer<Event> {
  private static final long TICK_MILLIS = 100;

  private record Asked(Request request, long acknowledgedRevision) {}

  private static final class ClientState {
    final Map<Long, Asked> calls = new HashMap<>();
    String node = "no node";
    boolean stalls;
    long backlogMillis;
    @Nullable Long committedMillis;
    @Nullable GroupChecker group;
    @Nullable FeedChecker feed;
  }

  private final PrintStream out;
  private final Verdict verdict;
  private final Replay replay;
  private final CommitChecker commits;
  private final MemoryChecker memory;
  private final Delays pauses = new Delays("longest pause of any writer");
  private final Delays staleness = new Delays("longest that any console was out of date");
  private final Map<Integer, ClientState> clients = new HashMap<>();

  /** The highest acknowledged revision at each tick of the record's clock. */
  private final LongArrayList acknowledgedByTick = new LongArrayList();

  private long position;
  private long newestRevision;
  private long acknowledgedRevision;
  private boolean settled;

  /**
   * Breaches and the summary go to {@code out}. While a load runs, its cores must be left to it.
   */
  public Checker(PrintStream out, BooleanSupplier mayUseAllCores) {
    this.out = out;
    verdict = new Verdict(out);
    replay = new Replay(verdict, mayUseAllCores);
    commits = new CommitChecker(verdict, replay);
    memory = new MemoryChecker(verdict);
  }

  @Override
  public void accept(Event event) {
    if (settled) {
      return;
    }
    while (acknowledgedByTick.size() <= event.millis() / TICK_MILLIS) {
      acknowledgedByTick.add(acknowledgedRevision);
    }
    ClientState client = clients.computeIfAbsent(event.client(), _ -> new ClientState());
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
        if (client.group != null) {
          client.group.onOpened();
        }
      }
      case STALLS -> client.stalls = true;
      case FAULT -> {
        pauses.onFault(event.text());
        staleness.onFault(event.text());
      }
      case NODE_FAILED -> verdict.check(Promise.NODES_RECOVER, false, seen, () -> "");
      case COMMIT_FAILED -> verdict.check(Promise.RESTARTS_FAIL_NO_COMMIT, false, seen, () -> "");
      case MEMORY -> memory.onSample(seen);
      case SETTLED -> onSettled(seen);
    }
  }

  /** Prints the summary, once the record is over. */
  public Verdict finish() {
    if (!settled) {
      var end = new Event(Event.Kind.SETTLED, Event.NOBODY, 0, new byte[0]);
      var seen = new Seen(end, position, "", newestRevision, acknowledgedRevision);
      verdict.check(Promise.EVERYTHING_SETTLES, false, seen, () -> "the run was cut short");
    }
    replay.comparisons.judge();
    pauses.print(out);
    staleness.print(out);
    verdict.print();
    return verdict;
  }

  private void onSent(ClientState client, Seen seen) {
    byte[] json = seen.event().body();
    Request request = RequestJson.decode(json, 0, json.length, null);
    switch (request) {
      case Request.Commit commit -> {
        client.calls.put(request.id(), new Asked(request, acknowledgedRevision));
        commits.onSent(commit.commit(), seen);
      }
      case Request.Query _ ->
          client.calls.put(request.id(), new Asked(request, acknowledgedRevision));
      case Request.Subscribe subscribe -> group(client).onSubscribe(subscribe, seen);
      case Request.Changes changes -> client.feed = new FeedChecker(verdict, replay, changes);
      case Request.Modify modify -> group(client).onModify(modify);
      default -> {}
    }
  }

  private GroupChecker group(ClientState client) {
    if (client.group == null) {
      client.group =
          new GroupChecker(
              verdict,
              replay,
              millis -> acknowledgedByTick.getLong((int) (Math.max(0, millis) / TICK_MILLIS)));
    }
    return client.group;
  }

  private void onReceived(ClientState client, Seen seen) {
    Response response;
    try {
      response = ResponseJson.decode(seen.event().body(), 0, seen.event().body().length);
    } catch (ProtocolViolation e) {
      verdict.check(Promise.ANSWERS_FIT_REQUESTS, false, seen, e::toString);
      return;
    }
    Asked asked = client.calls.remove(response.id());
    Request request = asked == null ? null : asked.request();
    verdict.check(
        Promise.ANSWERS_FIT_REQUESTS,
        fits(response, request, client),
        seen,
        () -> "it answers " + request);
    if (request instanceof Request.Commit commit) {
      onCommitAnswered(client, commit, response, seen);
    } else if (asked != null && request instanceof Request.Query query) {
      onQueryAnswered(query, asked.acknowledgedRevision(), response, seen);
    } else if (client.feed != null && response instanceof Response.Changed changed) {
      client.feed.onChanged(changed, seen);
    } else if (client.group != null) {
      client.group.onResponse(response, seen);
      if (!client.stalls) {
        client.group.checkLive(seen, seen.millis() - client.backlogMillis);
      }
      if (response instanceof Response.Push push) {
        newestRevision = Math.max(newestRevision, push.revision());
        if (!client.stalls && push.first() > 0) {
          staleness.add(seen.millis() - firstTickWith(push.first()) * TICK_MILLIS);
        }
      }
    }
  }

  /** The first tick by which a revision had been acknowledged, or else the next one. */
  private int firstTickWith(long revision) {
    int low = 0;
    for (int high = acknowledgedByTick.size(); low < high; ) {
      int middle = (low + high) >>> 1;
      if (acknowledgedByTick.getLong(middle) < revision) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private static boolean fits(Response response, @Nullable Request request, ClientState client) {
    return switch (response) {
      case Response.Committed _ -> request instanceof Request.Commit;
      case Response.Result _ -> request instanceof Request.Query;
      case Response.Refused refused -> {
        ErrorCode code = refused.failure().code();
        yield switch (code) {
          case GUARD_FAILED, OUTCOME_FORGOTTEN, UNKNOWN_OUTCOME ->
              request instanceof Request.Commit;
          case COMPACTED ->
              client.feed != null
                  || (request instanceof Request.Query it
                      && it.freshness() instanceof Freshness.Exactly);
          default -> code.isTransient();
        };
      }
      default -> request == null;
    };
  }

  private void onCommitAnswered(
      ClientState client, Request.Commit request, Response response, Seen seen) {
    if (response instanceof Response.Committed committed) {
      commits.onCommitted(request.commit(), committed, seen);
      if (client.committedMillis != null) {
        pauses.add(seen.millis() - client.committedMillis);
      }
      client.committedMillis = seen.millis();
      acknowledgedRevision = Math.max(acknowledgedRevision, committed.revision());
      newestRevision = Math.max(newestRevision, committed.revision());
    } else if (response instanceof Response.Refused refused) {
      commits.onRefused(request.commit(), refused.failure(), seen);
    }
  }

  private void onQueryAnswered(Request.Query query, long floor, Response response, Seen seen) {
    if (!(response instanceof Response.Result result)) {
      return;
    }
    boolean fresh =
        switch (query.freshness()) {
          case Freshness.Latest _ -> result.revision() >= floor;
          case Freshness.AtLeast(long min) -> result.revision() >= min;
          case Freshness.Exactly(long at) -> result.revision() == at;
        };
    verdict.check(
        Promise.READS_FRESH,
        fresh,
        seen,
        () -> "it asked for " + query.freshness() + " after " + floor + " was acknowledged");
    replay.compare(query.members(), result.members(), result.revision(), Checker::promise, seen);
    replay.checkTime(result.revision(), result.timeMillis(), seen);
    newestRevision = Math.max(newestRevision, result.revision());
  }

  private static Promise promise(Member read) {
    return Panel.of(read) == Panel.COUNTER ? Promise.COMMITS_KEPT_ONCE : Promise.READS_EXACT;
  }

  private void onSettled(Seen seen) {
    settled = true;
    commits.onSettled();
    clients.forEach((number, client) -> {
      if (client.group != null) {
        client.group.onSettled(number, seen);
      }
    });
  }
}
