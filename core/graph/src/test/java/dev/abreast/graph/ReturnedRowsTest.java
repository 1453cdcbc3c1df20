package dev.abreast.graph;

import static dev.abreast.graph.Graphs.put;
import static dev.abreast.graph.Graphs.truck;
import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.Committed;
import dev.abreast.model.Member;
import dev.abreast.model.Outcome;
import dev.abreast.model.RetryKey;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The outcomes of an entry take about as much heap as the JSON of their rows. */
final class ReturnedRowsTest {
  private static final int COMMITS = 500;
  private static final List<String> LETTERS = Collections.nCopies(3900, "A");

  /** The rows of all three entries have 24 MB as JSON. Those of each have 100 MB as objects. */
  @Test
  void entriesOfCommitsThatReturnManyValuesFitASmallHeap(@TempDir Path folder)
      throws IOException, InterruptedException {
    Path log = folder.resolve("log");
    Process jvm =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx80m",
                "-XX:+UseSerialGC",
                "-XX:+ExitOnOutOfMemoryError",
                "--enable-native-access=ALL-UNNAMED",
                "-cp",
                System.getProperty("java.class.path"),
                ReturnedRowsTest.class.getName())
            .redirectErrorStream(true)
            .redirectOutput(log.toFile())
            .start();
    try {
      int exit = jvm.waitFor();
      assertThat(exit).as("%s", Files.readString(log)).isZero();
    } finally {
      jvm.destroyForcibly();
    }
  }

  /** Applies commits with no retry key, then commits with one, and then their retries. */
  static void main() {
    Commit read = Commit.of(new Change.Cypher(new Member("MATCH (t:Truck) RETURN t.letters")));
    List<byte[]> plain = Collections.nCopies(COMMITS, CommitCodec.encode(read));
    List<byte[]> keyed = new ArrayList<>();
    for (int seq = 1; seq <= COMMITS; seq++) {
      keyed.add(CommitCodec.encode(read.withRetryKey(new RetryKey("w", seq))));
    }
    List<Outcome> outcomes = new ArrayList<>();
    try (Graph graph = new Graph()) {
      graph.apply(1000, Commit.of(put(truck(1), "letters", LETTERS)));
      for (List<byte[]> entry : List.of(plain, keyed, keyed)) {
        outcomes.addAll(graph.apply(1000, entry).outcomes());
      }
    }
    for (Outcome outcome : outcomes) {
      assertThat(((Committed) outcome).results().getFirst().rows())
          .isEqualTo(List.of(List.of(LETTERS)));
    }
  }
}
