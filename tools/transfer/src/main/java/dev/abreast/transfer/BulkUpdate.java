package dev.abreast.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.abreast.client.Client;
import dev.abreast.cypher.bulk.BulkPlan;
import dev.abreast.cypher.bulk.BulkStatement;
import dev.abreast.graph.Graph;
import dev.abreast.model.AbreastException;
import dev.abreast.model.Commit;
import dev.abreast.model.Committed;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import dev.abreast.protocol.StoredJson;
import dev.abreast.protocol.ValueJson;
import dev.abreast.transfer.UpdatePages.Entry;
import dev.abreast.transfer.UpdateRows.Choice;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs a statement once for each vertex that it matches, in many small commits. */
public final class BulkUpdate {
  /** A simple statement for so many takes only the steps that any commit may, and never waits. */
  private static final int BATCH = 50;

  private static final int BATCH_ONE_BY_ONE = 4;

  private static final int IN_FLIGHT = 32;

  /** How often in a row other writers may change a batch's rows while it is on its way. */
  private static final int MOST_CLASHES = 200;

  /** A batch that gets one of these is sent again in halves. */
  private static final Set<ErrorCode> OF_THE_DATA =
      Set.of(
          ErrorCode.TOO_EXPENSIVE,
          ErrorCode.TOO_LARGE,
          ErrorCode.QUERY_FAILED,
          ErrorCode.BAD_VALUE,
          ErrorCode.MISSING_VERTEX);

  private record Sent(CompletableFuture<Committed> answer, List<Entry> entries, Choice choice) {}

  private final Client client;
  private final BulkStatement statement;
  private final Map<String, @Nullable Object> params;
  private final String name;
  private final Consumer<String> report;
  private final UpdatePlanner planner;
  private final UpdateJob job;
  private final Queue<Sent> inFlight = new ArrayDeque<>();
  private int fullSize;
  private int size;
  private long applied;
  private int clashes;

  /** Whether the next batch, of one vertex, needs all of its commit's budget for the statement. */
  private boolean dropsGuards;

  private long rowsLeftOut;

  /**
   * Prepares an update.
   *
   * @param name what an interrupted run is known by. By default it is its statement and parameters
   * @param report takes lines of progress
   */
  public BulkUpdate(
      Client client,
      BulkStatement statement,
      Map<String, @Nullable Object> params,
      @Nullable String name,
      Consumer<String> report) {
    this.client = client;
    this.statement = statement;
    this.params = params;
    this.report = report;
    byte[] asked = StoredJson.encodeParameters(Map.of(statement.identity(), params));
    String defaultName = UUID.nameUUIDFromBytes(asked).toString();
    this.name = name != null ? name : defaultName;
    planner = new UpdatePlanner(client, statement, params, defaultName);
    job = new UpdateJob(client, this.name);
  }

  /**
   * Runs it, or the rest of it, and tells {@code done} how many vertices have matched.
   *
   * @param beganMillis when the user asked for it. It doesn't repeat a run that has ended since
   */
  public void run(long beganMillis, Announcement done) throws IOException {
    HalfLoads.requireNone(client);
    job.take(beganMillis, this::requirePlan, this::reportStart);
    UpdateBookmark at = job.read();
    if (at.isFinished()) {
      report.accept("An interrupted run had done all of this update, so this one changes nothing");
    } else if (!at.place().isEmpty()) {
      report.accept("Going on with an interrupted run, after %,d vertices".formatted(at.passed()));
    }
    if (!at.isFinished()) {
      at = finishFrom(at);
    }
    if (rowsLeftOut > 0) {
      report.accept(
          "Left out %,d rows that other writers made meanwhile, whose vertices might else have been changed twice"
              .formatted(rowsLeftOut));
    }
    done.make(at.matched());
    forget(at);
  }

  private void requirePlan(UpdateBookmark at) {
    if (!at.isFinished()) {
      var _ = planner.planFrom(at);
    }
  }

  private void reportStart(Committed start) {
    report.accept(
        "To take this update back: abreast undo ARCHIVE --after %d --update %s"
            .formatted(start.revision(), name.matches("[\\w.-]+") ? name : "NAME"));
  }

  private UpdateBookmark finishFrom(UpdateBookmark start) {
    UpdatePages pages = new UpdatePages(client, planner.planFrom(start), params);
    UpdateRows rows = new UpdateRows(client, pages.plan(), params);
    rows.survey(pages, start.place());
    fullSize = batchSize(pages.plan());
    size = fullSize;
    UpdateBookmark at = start;
    while (!at.isFinished()) {
      UpdateBookmark end = sendFrom(at, pages, rows);
      if (end != null) {
        Commit last = job.move(end, end.finished(), Commit.of());
        inFlight.add(new Sent(client.commit(last), List.of(), Choice.ALL));
        var _ = awaitAllBut(0);
      }
      // Whatever follows a refused batch fails its check of the job.
      while (!inFlight.isEmpty()) {
        Sent refused = inFlight.remove();
        var _ = refused.answer.handle((_, _) -> true).join();
        rows.takeBack(refused.choice);
      }
      at = job.read();
    }
    return at;
  }

  /** Says what {@link #run} would change. It changes only {@code copy}, a copy of the graph. */
  public DiffSummary tryOn(Graph copy) {
    UpdateBookmark at = job.peek();
    if (at.isFinished()) {
      return new DiffSummary();
    }
    BulkPlan plan = planner.planFrom(at);
    return new UpdateTrial(copy, new UpdatePages(client, plan, params))
        .runFrom(at, batchSize(plan), report);
  }

  private int batchSize(BulkPlan plan) {
    return Math.min(statement.mostRows(), plan.isOneByOne() ? BATCH_ONE_BY_ONE : BATCH);
  }

  /**
   * Ends the job, however long that takes. If it were left, the same command would next do nothing,
   * and after an error a script might run the whole update again.
   */
  private void forget(UpdateBookmark finished) {
    while (true) {
      try {
        job.end(finished);
        return;
      } catch (CompletionException e) {
        ErrorCode code = failureOf(e).code();
        report.accept("All is done, but the job " + UpdateJob.nameOf(name) + " has yet to end");
        if (!code.isTransient()
            && code != ErrorCode.OUTCOME_FORGOTTEN
            && code != ErrorCode.EXPIRED) {
          throw e;
        }
      }
    }
  }

  /** Goes on until the end, and returns the bookmark there, or null if a batch is refused. */
  private @Nullable UpdateBookmark sendFrom(
      UpdateBookmark start, UpdatePages pages, UpdateRows rows) {
    Progress progress = Progress.withBar(start.passed(), pages.size(), report);
    UpdateBookmark at = start;
    List<Entry> batch = new ArrayList<>();
    long passed = 0;
    for (var page = pages.after(at.place());
        !page.isEmpty();
        page = pages.after(page.getLast().place())) {
      for (Entry entry : page) {
        progress.add(entry.vertices());
        if (!entry.matches().isEmpty()) {
          batch.add(entry);
          passed = progress.done();
        }
        if (batch.size() >= size) {
          at = send(at, List.copyOf(batch), passed, pages, rows);
          batch.clear();
          if (!awaitAllBut(IN_FLIGHT)) {
            return null;
          }
        }
      }
    }
    at = batch.isEmpty() ? at : send(at, batch, passed, pages, rows);
    return awaitAllBut(0) ? at : null;
  }

  /** Sends a batch, which ends after so many vertices in all, and returns the bookmark there. */
  private UpdateBookmark send(
      UpdateBookmark at, List<Entry> batch, long passed, UpdatePages pages, UpdateRows rows) {
    long matched = at.matched() + batch.stream().mapToLong(entry -> entry.matches().size()).sum();
    UpdateBookmark moved = at.movedTo(pages.plan(), batch.getLast().place(), passed, matched);
    Choice choice = dropsGuards ? rows.choose(batch).unguarded() : rows.choose(batch);
    dropsGuards = false;
    Commit commit = new Commit(choice.guards(), pages.changesFor(batch, choice.leftOut()));
    inFlight.add(new Sent(client.commit(job.move(at, moved, commit)), batch, choice));
    return moved;
  }

  /** A batch that is refused stays in flight, with all that follow it. */
  private boolean awaitAllBut(int count) {
    while (inFlight.size() > count) {
      Sent sent = inFlight.element();
      try {
        var _ = sent.answer.join();
      } catch (CompletionException e) {
        onRefused(sent, failureOf(e));
        return false;
      }
      rowsLeftOut += inFlight.remove().choice.leftOut().size();
      clashes = 0;
      size = Math.min(++applied % IN_FLIGHT == 0 ? size + 1 : size, fullSize);
    }
    return true;
  }

  private void onRefused(Sent sent, Failure failure) {
    List<Entry> batch = sent.entries;
    boolean isOfData = OF_THE_DATA.contains(failure.code());
    if (isOfData && batch.size() > 1) {
      size = batch.size() / 2;
    } else if (isOfData && !sent.choice.guards().isEmpty()) {
      size = 1;
      dropsGuards = true;
    } else if (failure.code() == ErrorCode.GUARD_FAILED && ++clashes < MOST_CLASHES) {
      size = Math.max(1, size / 2);
    } else if (failure.code() == ErrorCode.GUARD_FAILED) {
      throw new AbreastException(
          failure.code(),
          "other writers keep changing what the next vertex matches. The same command goes on from here");
    } else {
      String place = "";
      if (isOfData && !batch.isEmpty()) {
        place = "at the id " + new String(ValueJson.encode(batch.getFirst().id()), UTF_8) + ", ";
        UpdateBookmark at = job.read();
        if (at.place().isEmpty()) {
          job.end(at);
        }
      }
      throw new AbreastException(
          failure.code(),
          "%s%s\nThe same command goes on from here. If you change its statement or parameters, add --name %s"
              .formatted(place, failure.message(), name));
    }
  }

  static Failure failureOf(RuntimeException thrown) {
    if ((thrown instanceof CompletionException ? thrown.getCause() : thrown)
        instanceof AbreastException refused) {
      return refused.failure();
    }
    throw thrown;
  }
}
