package dev.abreast.transfer;

import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/** One file of an import. */
interface Source {
  /** Reads the whole file, throws at its first fault, and returns how many changes it holds. */
  long check() throws IOException;

  /** After {@link #check}: what the file was taken to hold, in lines for the user. */
  List<String> describe();

  /** After {@link #check}: reads the file again, and gives its batches in order. */
  void read(Consumer<Batch> out) throws IOException;

  /**
   * Gives the changes up to the first that is not safe to repeat. From that one on, a later run may
   * be refused where the first was not.
   */
  static void forEachRepeatable(List<Source> sources, Consumer<Change> out) throws IOException {
    var isRepeatable = new AtomicBoolean(true);
    for (Source source : sources) {
      source.read(batch -> {
        isRepeatable.compareAndSet(true, CommitFile.hasOnlyChanges(batch.commit()));
        for (Change change : batch.commit().changes()) {
          isRepeatable.compareAndSet(true, CommitFile.isRepeatable(Commit.of(change)));
          if (isRepeatable.get()) {
            out.accept(change);
          }
        }
      });
    }
  }
}
