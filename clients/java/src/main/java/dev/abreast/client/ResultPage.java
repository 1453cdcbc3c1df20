package dev.abreast.client;

import dev.abreast.model.Rows;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Some consecutive rows of a result that is read in pages, all at one revision. */
public final class ResultPage {
  static final String MEMBER = "rows";

  private final GroupState state;
  private final Rows rows;
  private final long total;
  private final @Nullable Supplier<CompletableFuture<ResultPage>> next;

  ResultPage(
      GroupState state,
      Rows rows,
      long total,
      @Nullable Supplier<CompletableFuture<ResultPage>> next) {
    this.state = state;
    this.rows = rows;
    this.total = total;
    this.next = next;
  }

  public long revision() {
    return state.revision();
  }

  public long timeMillis() {
    return state.timeMillis();
  }

  /** The number of rows in all pages. */
  public long total() {
    return total;
  }

  public List<String> columns() {
    return rows.columns();
  }

  public List<List<@Nullable Object>> rows() {
    return rows.rows();
  }

  /** As {@link GroupState#records}. */
  public <T extends Record> List<T> records(Class<T> type) {
    return state.records(MEMBER, type);
  }

  /** Reads the next page, or gives null if this is the last. */
  public CompletableFuture<@Nullable ResultPage> next() {
    return next == null
        ? CompletableFuture.<@Nullable ResultPage>completedFuture(null)
        : next.get().<@Nullable ResultPage>thenApply(page -> page);
  }
}
