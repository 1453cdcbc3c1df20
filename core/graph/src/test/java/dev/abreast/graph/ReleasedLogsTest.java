package dev.abreast.graph;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toList;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.condition.DisabledIfSystemProperty;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A voter decides its log again when it restarts, so a feature level that has been released must
 * never change, not even to mend a bug. If this test fails, put the change behind the next {@link
 * FeatureLevel}. Never record a release's logs again.
 */
@DisabledIfSystemProperty(named = "abreast.shrunk", matches = "true")
final class ReleasedLogsTest {
  static List<Named<List<RecordedEntry>>> logs() throws IOException {
    List<Named<List<RecordedEntry>>> logs = new ArrayList<>();
    try (Stream<Path> files = Files.list(RecordedEntry.FOLDER)) {
      for (Path file : files.sorted().toList()) {
        RecordedEntry.read(file).stream()
            .collect(groupingBy(RecordedEntry::log, LinkedHashMap::new, toList()))
            .forEach((name, log) -> logs.add(Named.of(file.getFileName() + ": " + name, log)));
      }
    }
    return logs;
  }

  @ParameterizedTest
  @MethodSource("logs")
  void everyEntryIsDecidedAsItsReleaseDecidedIt(List<RecordedEntry> log) {
    try (Graph voter = new Graph(GraphOptions.DEFAULT, FeatureLevel.ONE);
        Graph replica = new Graph()) {
      for (RecordedEntry entry : log) {
        Applied applied = entry.applyTo(voter);
        assertThat(RecordedEntry.result(voter, applied.outcomes()))
            .as(() -> "entry " + log.indexOf(entry) + " of " + entry.log() + ": " + text(entry))
            .isEqualTo(entry.result());
        if (applied.block() != null) {
          replica.replay(applied.block());
        }
      }
    }
  }

  /** Enough to recognize the queries. */
  private static String text(RecordedEntry entry) {
    return entry.commits().stream()
        .map(commit -> new String(commit, 0, Math.min(commit.length, 1000), UTF_8))
        .collect(joining(" | "))
        .replaceAll("[^ -~]+", " ");
  }
}
