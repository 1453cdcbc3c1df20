package dev.abreast.graph;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * Records a release's logs for {@link ReleasedLogsTest}. It runs only when it is named, once for
 * each release that adds a feature level, on that release's final code:
 *
 * <pre>
 * scripts/mvn -pl core/graph -am test -Dtest=LogRecorder -Drelease=VERSION \
 *     -Dsurefire.failIfNoSpecifiedTests=false
 * </pre>
 */
final class LogRecorder {
  private static final int RANDOM_LOGS = 8;

  @Test
  void record() throws IOException {
    assertThat(System.getProperty("release")).as("-Drelease").isNotBlank();
    Path file = RecordedEntry.FOLDER.resolve(System.getProperty("release") + ".gz");
    List<RecordedEntry> entries = new ArrayList<>();
    for (int seed = 0; seed < RANDOM_LOGS; seed++) {
      try (RecordedLog log = new RecordedLog("random " + seed, entries)) {
        new RandomLog(log, FeatureLevel.NEWEST.number() * 1000 + seed).write();
      }
    }
    for (var each : PointedLogs.all().entrySet()) {
      try (RecordedLog log = new RecordedLog(each.getKey(), entries)) {
        each.getValue().accept(log);
      }
    }
    RecordedEntry.write(entries, file);
    assertThat(RecordedEntry.read(file)).hasSameSizeAs(entries);
  }
}
