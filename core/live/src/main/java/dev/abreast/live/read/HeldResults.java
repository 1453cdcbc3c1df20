package dev.abreast.live.read;

import static java.util.Objects.requireNonNull;

import dev.abreast.graph.Definitions;
import dev.abreast.live.budget.RequestMemory;
import dev.abreast.live.context.Context;
import dev.abreast.live.terms.Caller;
import dev.abreast.live.terms.Refusals;
import dev.abreast.live.terms.Roster;
import dev.abreast.model.AbreastException;
import dev.abreast.model.Failure;
import dev.abreast.model.Freshness;
import dev.abreast.model.MemberResult;
import dev.abreast.model.Rows;
import dev.abreast.protocol.Request;
import dev.abreast.protocol.Response;
import dev.abreast.view.Result;
import dev.abreast.view.eval.Sizes;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The results that clients are reading in pages. Each request names its query, revision and
 * position, so this is only a cache: a node that lacks the result evaluates it again, and gets the
 * same rows in the same order. A held result pins no revision. Any thread may call it.
 */
final class HeldResults {
  /** A result that nobody has asked for in this long is dropped. */
  private static final long IDLE_MILLIS = 60_000;

  /** The same while another read needs the room. */
  private static final long CROWDED_IDLE_MILLIS = 10_000;

  private static final int MOST_RESULTS = 256;

  /** What a held result takes besides its rows and parameters. */
  private static final long OWN_BYTES = 2048;

  /** A page ends with the row that takes it past about this size. */
  private static final long PAGE_BYTES = 4 << 20;

  /** How many rows are unpacked at once, so that few are unpacked in vain. */
  private static final int ROWS_AT_ONCE = 64;

  /** A whole result, and what it was evaluated from. */
  static final class Held {
    private final Roster roster;
    private final Definitions definitions;
    private final long revision;
    private final long timeMillis;
    private final Result result;
    private long chargedBytes;
    private long usedMillis;

    /** Those that have had a first page and no last one. */
    private int readers;

    Held(Roster roster, Definitions definitions, long revision, long timeMillis, Result result) {
      this.roster = roster;
      this.definitions = definitions;
      this.revision = revision;
      this.timeMillis = timeMillis;
      this.result = result;
    }

    private boolean answers(Request.Query query, Caller caller, long at) {
      return revision == at
          && query.members().containsValue(roster.panel(0).asked())
          && roster.isCurrent(caller, definitions);
    }
  }

  private final Context context;
  private final long limitBytes;
  private final List<Held> all = new ArrayList<>();
  private long bytes;

  HeldResults(Context context) {
    this.context = context;
    limitBytes = context.options.memoryBytes() / 2;
  }

  /** The result that a request for a page goes on with, if it is here. */
  @Nullable Held find(Request.Query query, Caller sender) {
    return query.page() != null
            && !sender.isConfined()
            && query.freshness() instanceof Freshness.Exactly(long at)
        ? find(query, sender.actingAs(query.as()), at)
        : null;
  }

  private synchronized @Nullable Held find(Request.Query query, Caller caller, long at) {
    return all.stream().filter(it -> it.answers(query, caller, at)).findAny().orElse(null);
  }

  /** Refuses a read before its evaluation, unless the largest result that it may have would fit. */
  void requireRoom() {
    requireRoom(Math.min(limitBytes, context.options.memberMemoryBytes()));
  }

  private synchronized void requireRoom(long wantedBytes) {
    if (!hasRoom(wantedBytes)) {
      dropIdle(CROWDED_IDLE_MILLIS);
    }
    if (!hasRoom(wantedBytes)) {
      throw new AbreastException(
          Refusals.overloaded("this node holds too many results that are being read in pages"));
    }
  }

  private boolean hasRoom(long wantedBytes) {
    return all.isEmpty() || (all.size() < MOST_RESULTS && bytes + wantedBytes <= limitBytes);
  }

  /** The page of a result that has just been evaluated, which is held if more pages follow. */
  Response.Result firstPage(Request.Query query, Caller caller, Held fresh) {
    Response.Result page = pageOf(query, caller, fresh);
    if (!isLast(query, page)) {
      hold(query, caller, fresh);
    }
    return page;
  }

  private synchronized void hold(Request.Query query, Caller caller, Held fresh) {
    Held held = find(query, caller, fresh.revision);
    if (held == null) {
      long weight = OWN_BYTES + fresh.result.bytes() + RequestMemory.weigh(query);
      requireRoom(weight);
      held = fresh;
      held.chargedBytes = context.memory.charge(0, weight);
      bytes += held.chargedBytes;
      all.add(held);
    }
    held.readers++;
    held.usedMillis = context.nowMillis();
  }

  /** A page of a result that {@link #find} gave. */
  Response.Result nextPage(Request.Query query, Caller sender, Held held) {
    Response.Result page = pageOf(query, sender.actingAs(query.as()), held);
    synchronized (this) {
      held.usedMillis = context.nowMillis();
      held.readers += (requireNonNull(query.page()).from() == 0 ? 1 : 0);
      if (isLast(query, page) && --held.readers == 0) {
        drop(held);
      }
    }
    return page;
  }

  void tick() {
    dropIdle(IDLE_MILLIS);
  }

  private synchronized void dropIdle(long idleMillis) {
    for (Held held : List.copyOf(all)) {
      if (context.nowMillis() - held.usedMillis >= idleMillis) {
        drop(held);
      }
    }
  }

  private void drop(Held held) {
    if (all.remove(held)) {
      bytes -= held.chargedBytes;
      context.memory.release(held.chargedBytes);
    }
  }

  private static boolean isLast(Request.Query query, Response.Result page) {
    return !(page.members().values().iterator().next() instanceof Rows rows)
        || rows.rows().size() >= page.total() - requireNonNull(query.page()).from();
  }

  private static Response.Result pageOf(Request.Query query, Caller caller, Held held) {
    Failure failure = held.result.failure();
    MemberResult member =
        failure == null ? rowsOf(held.result, requireNonNull(query.page())) : failure;
    return new Response.Result(
        query.id(),
        held.revision,
        held.timeMillis,
        Map.of(
            query.members().keySet().iterator().next(),
            caller.isConfined() ? Caller.withoutCause(member) : member),
        held.result.rowCount());
  }

  private static Rows rowsOf(Result result, Request.Page page) {
    int from = (int) Math.min(page.from(), result.rowCount());
    int end = from + Math.min(page.rows(), result.rowCount() - from);
    List<List<@Nullable Object>> rows = new ArrayList<>();
    long pageBytes = 0;
    for (int at = from; at < end && pageBytes < PAGE_BYTES; at += ROWS_AT_ONCE) {
      for (List<@Nullable Object> row : result.rows(at, Math.min(end, at + ROWS_AT_ONCE))) {
        if (pageBytes < PAGE_BYTES) {
          rows.add(row);
          pageBytes += Sizes.of(row);
        }
      }
    }
    return new Rows(result.columns(), rows);
  }
}
