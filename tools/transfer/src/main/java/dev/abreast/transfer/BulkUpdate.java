package dev.abreast.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.abreast.client.Client;
import dev.abreast.cypher.BulkStatement;
import dev.abreast.model.AbreastException;
import dev.abreast.model.Commit;
import dev.abreast.model.Committed;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import dev.abreast.protocol.StoredJson;
import dev.abreast.protocol.ValueJson;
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

  /** A batch that gets one of these is sent again in halves. */
  private static final Set<ErrorCode> OF_THE_DATA =
      Set.of(
          ErrorCode.TOO_EXPENSIVE,
          ErrorCode.TOO_LARGE,
          ErrorCode.QUERY_FAILED,
          ErrorCode.BAD_VALUE,
          ErrorCode.MISSING_VERTEX);

  private record Sent(CompletableFuture<Committed> answer, UpdateBookmark next, List<Object> ids) {}

  private final Client client;
  private final BulkStatement statement;
  private final Map<String, @Nullable Object> params;
  private final String name;
  private final Consumer<String> report;
  private final int fullSize;
  private final Queue<Sent> inFlight = new ArrayDeque<>();
  private int size;
  private long applied;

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
    byte[] asked = StoredJson.encodeParameters(Map.of(statement.text(), params));
    this.name = name != null ? name : UUID.nameUUIDFromBytes(asked).toString();
    fullSize = Math.min(statement.mostRows(), statement.isOneByOne() ? BATCH_ONE_BY_ONE : BATCH);
    size = fullSize;
  }

  /** Runs it, or the rest of it, and tells {@code done} how many vertices have matched. */
  public void run(Announcement done) throws IOException {
    UpdatePages pages = new UpdatePages(client, statement, params);
    UpdateBookmark at = UpdateBookmark.read(client, name);
    if (at == null) {
      tryTo(UpdateBookmark.start(name).create());
      at = reread();
    } else {
      report.accept("Going on with an interrupted run, after %,d vertices".formatted(at.passed()));
    }
    Progress progress = Progress.withBar(at.passed(), pages.size(), report);
    while (!at.isFinished()) {
      sendFrom(at, pages, progress);
      // Whatever follows a refused batch fails its guard.
      while (!inFlight.isEmpty()) {
        var _ = inFlight.remove().answer.handle((_, _) -> true).join();
      }
      at = reread();
    }
    done.make(at.matched());
    try {
      tryTo(at.delete());
    } catch (CompletionException e) {
      // An error would have a script run it again, perhaps with no bookmark.
      report.accept(
          "All is done, but the _Update vertex " + name + " may be left; if so, delete it");
    }
  }

  /** Goes on until the end, or until a batch is refused. */
  private void sendFrom(UpdateBookmark start, UpdatePages pages, Progress progress) {
    UpdateBookmark at = start;
    for (var page = pages.after(at.place()); !page.isEmpty(); page = pages.after(at.place())) {
      for (int next = 0; next < page.size(); ) {
        int passed = 0;
        int matched = 0;
        List<Object> ids = new ArrayList<>();
        for (; next < page.size() && ids.size() < size; next++) {
          UpdatePages.Entry entry = page.get(next);
          passed += entry.vertices();
          matched += entry.matches();
          if (entry.matches() > 0) {
            ids.add(entry.id());
          }
        }
        UpdatePages.Entry last = page.get(next - 1);
        UpdateBookmark moved = at.after(last.place(), passed, matched);
        inFlight.add(
            new Sent(
                client.commit(at.moveTo(moved, pages.changesFor(last.label(), ids))), moved, ids));
        at = moved;
        if (!awaitAllBut(IN_FLIGHT, progress)) {
          return;
        }
      }
    }
    if (awaitAllBut(0, progress)) {
      tryTo(at.moveTo(at.finished(), List.of()));
    }
  }

  private boolean awaitAllBut(int count, Progress progress) {
    while (inFlight.size() > count) {
      Sent sent = inFlight.remove();
      try {
        var _ = sent.answer.join();
      } catch (CompletionException e) {
        onRefused(sent, failureOf(e));
        return false;
      }
      progress.add(sent.next.passed() - progress.done());
      size = ++applied % IN_FLIGHT == 0 ? Math.min(size + 1, fullSize) : size;
    }
    return true;
  }

  private void onRefused(Sent sent, Failure failure) {
    boolean isOfData = OF_THE_DATA.contains(failure.code());
    if (isOfData && sent.ids.size() > 1) {
      size = sent.ids.size() / 2;
    } else if (failure.code() != ErrorCode.GUARD_FAILED) {
      String where =
          isOfData && !sent.ids.isEmpty()
              ? "at the id " + new String(ValueJson.encode(sent.ids.getFirst()), UTF_8) + ", "
              : "";
      throw new AbreastException(
          failure.code(),
          "%s%s\nThe same command goes on from here. If you change its statement or parameters, add --name %s"
              .formatted(where, failure.message(), name));
    }
  }

  /** If its guard fails, another run has come first. */
  private void tryTo(Commit commit) {
    try {
      var _ = client.commit(commit).join();
    } catch (CompletionException e) {
      if (failureOf(e).code() != ErrorCode.GUARD_FAILED) {
        throw e;
      }
    }
  }

  private UpdateBookmark reread() {
    UpdateBookmark found = UpdateBookmark.read(client, name);
    if (found == null) {
      throw new AbreastException(
          ErrorCode.GUARD_FAILED,
          "another run has finished this update, or its _Update vertex was deleted; the same command would now start afresh");
    }
    return found;
  }

  static Failure failureOf(RuntimeException thrown) {
    if ((thrown instanceof CompletionException ? thrown.getCause() : thrown)
        instanceof AbreastException refused) {
      return refused.failure();
    }
    throw thrown;
  }
}
