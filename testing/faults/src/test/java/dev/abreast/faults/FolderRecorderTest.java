package dev.abreast.faults;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.kit.history.Event;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FolderRecorderTest {
  @Test
  void aPauseIsNotedOnceAndBeforeWhatItDelayed(@TempDir Path folder) throws Exception {
    var nanos = new AtomicLong();
    Path record = folder.resolve("record");
    var recorder = new FolderRecorder(record, nanos::get);
    for (long millis : new long[] {100, 200, 3200, 3300}) {
      nanos.set(MILLISECONDS.toNanos(millis));
      recorder.note(Event.Kind.RECEIVED, 1, "x");
    }
    recorder.finish();

    List<String> events = new ArrayList<>();
    Segments.read(record, () -> false, event -> events.add(event.toString()));
    assertThat(events)
        .containsExactly(
            "100 1 RECEIVED x",
            "200 1 RECEIVED x",
            "3200 -1 PAUSED 2980",
            "3200 1 RECEIVED x",
            "3300 1 RECEIVED x");
  }
}
