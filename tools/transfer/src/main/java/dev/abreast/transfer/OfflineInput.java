package dev.abreast.transfer;

import dev.abreast.graph.bulk.BulkLoad;
import dev.abreast.graph.bulk.Piece;
import dev.abreast.model.AbreastException;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.protocol.Exportable;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.DoubleConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The files of an {@link OfflineImport}. It checks them as {@link Import} does, and gives their
 * changes to a {@link BulkLoad}, up to the first line that can't be sorted. That line and all after
 * it are the <em>rest</em>.
 */
final class OfflineInput {
  private static final long NO_LINE = Long.MAX_VALUE;

  /** A bar is full only at the end of its stage. */
  private static final double NEARLY_ALL = 0.99;

  /** A chunk's changes, up to the line at which the rest would start. */
  private record Prepared(List<Piece> pieces, long restLine) {}

  private record Rest(int file, long line) {}

  private final BulkLoad load;
  private final InOrder.Pool pool;
  private final StageBars bars;
  private final Import tables;
  private final List<CommitFile> files = new ArrayList<>();
  private final ExportMarks marks = new ExportMarks();
  private final ExportedFollowers followers = new ExportedFollowers();
  private volatile @Nullable Rest rest;

  /** Checks the CSV files. */
  OfflineInput(Import.Input input, BulkLoad load, InOrder.Pool pool, StageBars bars)
      throws IOException {
    this.load = load;
    this.pool = pool;
    this.bars = bars;
    for (Path path : input.commits()) {
      files.add(
          new CommitFile(new TextFile(path, new FileBytes(path)), new Reach(), marks, followers));
    }
    tables =
        new Import(
            new Import.Input(
                input.vertices(),
                input.edges(),
                input.foreignKeys(),
                List.of(),
                input.dialect(),
                input.rules()));
  }

  /** Fills the load. {@code summary} takes lines on what the files hold. */
  void read(Consumer<String> summary) throws IOException {
    tables.describe().forEach(summary);
    tables.findDanglingEdges((_, _) -> List.of()).forEach(bars.out());
    if (tables.changes() > 0) {
      readTables();
    }
    for (int file = 0; file < files.size(); file++) {
      readCommits(file);
      files.get(file).describe().forEach(summary);
    }
    marks.requireEnded();
    if (followers.areMerged(tables.labels())) {
      throw new IllegalArgumentException(
          "an export holds a follower's copy of a database, and other files would be merged into that copy. Import only the newest export");
    }
  }

  private void readTables() throws IOException {
    DoubleConsumer bar = bars.begin("Reading the CSV files");
    var preparing =
        new InOrder<List<Piece>>(
            pool,
            pieces -> {
              pieces.forEach(load::add);
              bar.accept(NEARLY_ALL * load.changes() / tables.changes());
            });
    tables.read(batch -> preparing.submit(() -> prepare(batch)));
    preparing.finish();
    bar.accept(1);
  }

  private void readCommits(int index) throws IOException {
    CommitFile file = files.get(index);
    DoubleConsumer bar = bars.begin("Reading " + TextFile.plain(file.file().name()));
    file.check(
        pool,
        lines -> prepare(file, lines),
        chunk -> {
          if (rest == null) {
            chunk.pieces().forEach(load::add);
            rest = chunk.restLine() == NO_LINE ? null : new Rest(index, chunk.restLine());
          }
          bar.accept(NEARLY_ALL * file.file().bytes().shareRead());
        });
    bar.accept(1);
  }

  private Prepared prepare(CommitFile file, List<CommitFile.Parsed> lines) {
    List<Change> changes = new ArrayList<>();
    var numbers = new LongArrayList();
    long restLine = NO_LINE;
    for (CommitFile.Parsed line : lines) {
      List<Change> ofLine = line.commit().changes();
      if (restLine == NO_LINE
          && rest == null
          && line.hasOnlyChanges()
          && ofLine.stream().allMatch(BulkLoad::takes)) {
        changes.addAll(ofLine);
        while (numbers.size() < changes.size()) {
          numbers.add(line.number());
        }
      } else {
        restLine = Math.min(restLine, line.number());
        file.checkLimits(line);
        followers.add(line.commit());
      }
    }
    var batch = new Batch(new Commit(List.of(), changes), numbers, file.file()::at);
    return new Prepared(prepare(batch), restLine);
  }

  /** Lines that are refused together may be fine apart, since they share the limits of a commit. */
  private List<Piece> prepare(Batch batch) {
    List<Change> changes = batch.commit().changes();
    try {
      changes.forEach(Exportable::require);
      return changes.isEmpty() ? List.of() : List.of(load.prepare(changes));
    } catch (AbreastException refused) {
      long first = batch.lineOf(0);
      long last = batch.lineOf(changes.size() - 1);
      if (first == last) {
        throw new IllegalArgumentException(
            batch.origin().apply(first) + ": " + refused.failure().message(), refused);
      }
      long middle = (first + last + 1) / 2;
      return Stream.of(batch.upTo(middle), batch.from(middle))
          .flatMap(half -> prepare(half).stream())
          .toList();
    }
  }

  /** Where the rest starts, or null if there is none. */
  @Nullable String startOfRest() {
    Rest start = rest;
    return start == null ? null : files.get(start.file()).file().at(start.line());
  }

  void readRest(Consumer<Batch> out) throws IOException {
    Rest start = rest;
    for (int index = 0; start != null && index < files.size(); index++) {
      if (index >= start.file()) {
        readAgain(files.get(index), index == start.file() ? start.line() : 1, "Applying ", out);
      }
    }
  }

  /** Reads all the files again, to find the lines that a refusal is about. */
  void search(Consumer<Batch> out) throws IOException {
    tables.read(out);
    for (CommitFile file : files) {
      readAgain(file, 1, "Looking for the fault in ", out);
    }
  }

  private void readAgain(CommitFile file, long start, String purpose, Consumer<Batch> out)
      throws IOException {
    DoubleConsumer bar = bars.begin(purpose + TextFile.plain(file.file().name()));
    file.readFrom(
        start, out.andThen(_ -> bar.accept(NEARLY_ALL * file.file().bytes().shareRead())));
    bar.accept(1);
  }

  void requireWhole() throws IOException {
    marks.requireWhole();
  }
}
