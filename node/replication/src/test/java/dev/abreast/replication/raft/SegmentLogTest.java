package dev.abreast.replication.raft;

import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import dev.abreast.replication.storage.DamagedFileException;
import dev.abreast.replication.storage.Disk;
import dev.abreast.replication.storage.FileFormat;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SegmentLogTest {
  @TempDir Path folder;
  private final List<Throwable> failures = new ArrayList<>();
  private SegmentLog log;
  private String damage;

  @AfterEach
  void close() throws IOException {
    log.close();
  }

  @Test
  void randomAppendsTruncationsAndRestartsMatchAList() throws IOException {
    Random random = new Random(1);
    List<LogEntry> expected = new ArrayList<>();
    reopen(LogPosition.NONE);
    for (int term = 1; term <= 120; term++) {
      switch (random.nextInt(8)) {
        case 0 -> reopen(LogPosition.NONE);
        case 1 -> {
          int kept = Math.max(0, expected.size() - random.nextInt(12));
          expected.subList(kept, expected.size()).clear();
          log.truncateSuffix(kept);
        }
        default ->
            expected.addAll(
                append(term, 1 + random.nextInt(4), random.nextInt(20) == 0 ? 3 << 20 : 99));
      }
      assertThat(damage).isNull();
      assertThat(log.last())
          .isEqualTo(expected.isEmpty() ? LogPosition.NONE : LogPosition.of(expected.getLast()));
      assertThat(log.read(expected.size() + 1L)).isNull();
    }
    reopen(LogPosition.NONE);
    for (LogEntry entry : expected) {
      assertThat(log.read(entry.getId().getIndex())).isEqualTo(entry);
    }
    assertThat(failures).isEmpty();
  }

  /** After a power cut, the recorded end may be as old as this. */
  @Test
  void aPageThatCannotBeReadAfterTheLastEntryMayHaveHeldMore() throws IOException {
    reopen(LogPosition.NONE);
    append(1, 1, 100);
    append(1, 1, 5_000);
    log.close();
    new LogEnd(folder, 2).close();
    Path first = Disk.list(folder, Segment.NAMES).getFirst();

    LogScan scan =
        LogScan.of(
            folder,
            LogPosition.NONE,
            (file, _) ->
                file.equals(first)
                    ? Segment.open(file, new BadPageChannel(file, 4_096), 0)
                    : Segment.open(file, 0));
    log = new SegmentLog(folder, scan, _ -> {}, failures::add);

    assertThat(scan.damage()).contains("what follows entry 1 can't be read");
  }

  @Test
  void anEntryWhoseFlushFailedIsWrittenAgainBeforeItCounts() throws IOException {
    reopen(LogPosition.NONE);
    append(1, 1, 100);
    LogEntry unflushed = append(1, 1, 20_000).getFirst();
    log.close();
    new LogEnd(folder, 2).close();
    try (FileChannel cached =
        FileChannel.open(Disk.list(folder, Segment.NAMES).getFirst(), WRITE)) {
      cached.truncate(FileFormat.headerBytes(0) + 2 * LogRecord.HEADER_BYTES + 20_100);
      open(LogPosition.NONE);
      log.repair();
      append(1, 1, 100);

      // The machine restarts, and the page that only its cache held is gone.
      Disk.write(cached, ByteBuffer.allocate(4_096), 8_192);
    }
    reopen(LogPosition.NONE);

    assertThat(damage).isNull();
    assertThat(log.read(2)).isEqualTo(unflushed);
    assertThat(log.last().index()).isEqualTo(3);
  }

  @Test
  void aFileThatCouldNotBeMadeAheadOfTimeIsMadeWhenNeeded() throws IOException {
    long first = LogScan.of(folder, LogPosition.NONE).nextNumber();
    Files.createDirectory(folder.resolve("%018d.segment.draft".formatted(first)));
    reopen(LogPosition.NONE);
    LogEntry entry = append(1, 1, 3).getFirst();

    reopen(LogPosition.NONE);
    assertThat(log.read(1)).isEqualTo(entry);
    assertThat(failures).isEmpty();
  }

  /** A power loss keeps any subset of the sectors of the write that it interrupts. */
  @Test
  void aTornWriteKeepsEveryFlushedEntryAndIsNotDamage() throws IOException {
    reopen(LogPosition.NONE);
    append(1, 5, 300);
    Path file = Disk.list(folder, Segment.NAMES).getFirst();
    byte[] before = Arrays.copyOf(Files.readAllBytes(file), 4096);
    byte[] endBefore = Files.readAllBytes(folder.resolve("end"));
    append(1, 5, 300);
    byte[] after = Arrays.copyOf(Files.readAllBytes(file), 4096);
    // The seal and the end are written only after the flush, which never ended.
    Arrays.fill(after, (int) log.bytes(), after.length, (byte) 0);

    for (int sectors = 0; sectors < 32; sectors++) {
      byte[] torn = before.clone();
      for (int i = 0; i < 5; i++) {
        if ((sectors >> i & 1) == 1) {
          System.arraycopy(after, (3 + i) * 512, torn, (3 + i) * 512, 512);
        }
      }
      Files.write(folder.resolve("end"), endBefore);
      reopenOn(file, torn);
      assertThat(damage).isNull();
      assertThat(log.last().index()).isBetween(5L, 10L);
    }
  }

  @Test
  void aTextInATornEntryIsNotTakenForTheLog() throws IOException {
    reopen(LogPosition.NONE);
    List<LogEntry> real = append(1, 3, 10);
    reopen(LogPosition.NONE);
    LogEntry forged = entry(9, 1, 0);
    LogEntry torn = entry(1, 4, 1_000);
    torn.getData().duplicate().put(LogRecord.header(forged, forged.getData(), 0));
    assertThat(log.appendEntry(torn)).isTrue();
    log.close();
    new LogEnd(folder, 4).close();
    try (FileChannel file = FileChannel.open(Disk.list(folder, Segment.NAMES).get(1), WRITE)) {
      file.truncate(500);
    }

    reopen(LogPosition.NONE);

    assertThat(damage).isNull();
    assertThat(log.read(1)).isEqualTo(real.getFirst());
    assertThat(log.last()).isEqualTo(LogPosition.of(real.getLast()));
  }

  /** The length that a bad record states may reach past sound ones, so a scan must not go by it. */
  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void aDamagedHeaderHidesNoFlushedEntry(boolean checksumToo, boolean endIsLost)
      throws IOException {
    reopen(LogPosition.NONE);
    LogEntry first = entry(1, 1, 100);
    if (!checksumToo) {
      // A client's text that looks like the start of the next entry hides where this one ends.
      LogEntry next = entry(1, 2, 3);
      first.getData().duplicate().put(LogRecord.header(next, next.getData(), 0).putInt(0, 0));
    }
    assertThat(log.appendEntry(first)).isTrue();
    append(1, 2, 3);
    log.close();
    Path file = Disk.list(folder, Segment.NAMES).getFirst();
    byte[] content = Arrays.copyOf(Files.readAllBytes(file), 512);
    int start = FileFormat.headerBytes(0);
    if (checksumToo) {
      content[start] ^= 3;
    }

    for (int bit = 0; bit < Byte.SIZE * LogRecord.HEADER_BYTES; bit++) {
      byte[] flipped = content.clone();
      flipped[start + bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
      new LogEnd(folder, 1).close();
      if (endIsLost) {
        Files.delete(folder.resolve("end"));
      }
      reopenOn(file, flipped);
      assertThat(damage).as("bit %d", bit).contains("3 had been written");
    }
  }

  @Test
  void aFlippedBitInAnyFlushedEntryIsDamage() throws IOException {
    reopen(LogPosition.NONE);
    append(1, 1, 3);
    append(1, 2, 3);
    int end = (int) log.bytes();
    Path file = Disk.list(folder, Segment.NAMES).getFirst();
    byte[] good = Arrays.copyOf(Files.readAllBytes(file), 512);

    for (int at = FileFormat.headerBytes(0); at < end; at++) {
      byte[] flipped = good.clone();
      flipped[at] ^= 1;
      reopenOn(file, flipped);
      assertThat(damage).as("byte %d", at).contains("3 had been written");
      assertThat(log.last().index()).isLessThan(3);
    }
  }

  @Test
  void aMissingFileIsDamageUnlessTheCheckpointCoversIt() throws IOException {
    for (int i = 0; i < 3; i++) {
      reopen(LogPosition.NONE);
      append(1, 5, 10);
    }
    log.close();
    Files.delete(Disk.list(folder, Segment.NAMES).getFirst());

    reopen(new LogPosition(1, 7));
    assertThat(damage).isNull();
    assertThat(log.getFirstLogIndex()).isEqualTo(6);
    assertThat(log.last().index()).isEqualTo(15);

    reopen(LogPosition.NONE);
    assertThat(damage).contains("entry 1 is missing or unreadable");
    assertThat(log.last()).isEqualTo(LogPosition.NONE);
  }

  @Test
  void anEndThatIsDeletedCutOrZeroedIsDamage() throws IOException {
    reopen(LogPosition.NONE);
    append(1, 5, 100);
    int firstFlush = (int) log.bytes();
    append(1, 5, 100);
    Path file = Disk.list(folder, Segment.NAMES).getFirst();
    byte[] cut = Arrays.copyOf(Files.readAllBytes(file), firstFlush);

    for (byte[] content : List.of(cut, Arrays.copyOf(cut, 4096))) {
      reopenOn(file, content);
      assertThat(damage).contains("entry 6 is missing", "10 had been written");
    }
    Files.delete(file);
    reopen(LogPosition.NONE);
    assertThat(damage).contains("entry 1 is missing", "10 had been written");
    reopen(LogPosition.NONE);
    assertThat(damage).as("once the loss has been recorded").isNull();
  }

  @Test
  void aFlippedBitThatTheCheckpointCoversLosesNothingAfterIt() throws IOException {
    reopen(LogPosition.NONE);
    List<LogEntry> entries = append(1, 10, 3);
    int recordBytes = LogRecord.HEADER_BYTES + 3;
    Path file = Disk.list(folder, Segment.NAMES).getFirst();
    byte[] good = Arrays.copyOf(Files.readAllBytes(file), 512);

    for (int at = 0; at < FileFormat.headerBytes(0) + 5 * recordBytes; at++) {
      byte[] flipped = good.clone();
      flipped[at] ^= 1;
      Files.write(file, flipped);
      reopen(new LogPosition(1, 5));

      assertThat(damage).as("byte %d", at).isNull();
      assertThat(log.read(6)).isEqualTo(entries.get(5));
      assertThat(log.last().index()).isEqualTo(10);
    }
  }

  @Test
  void anEntryPastCoveredDamageIsNotDroppedInSilenceAfterAPowerCut() throws IOException {
    reopen(LogPosition.NONE);
    append(1, 5, 100);
    append(1, 1, 100);
    long withoutSeal = log.bytes();
    Path file = Disk.list(folder, Segment.NAMES).getFirst();
    byte[] flipped = Arrays.copyOf(Files.readAllBytes(file), (int) withoutSeal);
    flipped[60] ^= 1;
    log.close();
    new LogEnd(folder, 6).close();
    Files.write(file, flipped);

    open(new LogPosition(1, 5));

    assertThat(damage).contains("what follows entry 5 can't be read");
  }

  @Test
  void aLogThatTheCheckpointContradictsIsDropped() throws IOException {
    reopen(LogPosition.NONE);
    append(3, 10, 10);

    reopen(new LogPosition(2, 5));

    assertThat(damage).isNull();
    assertThat(log.last()).isEqualTo(LogPosition.NONE);
  }

  @Test
  void damageFoundWhileRunningStopsTheNode() throws IOException {
    reopen(LogPosition.NONE);
    append(1, 5, 100);
    reopen(LogPosition.NONE);
    try (FileChannel file = FileChannel.open(Disk.list(folder, Segment.NAMES).getFirst(), WRITE)) {
      Disk.write(file, ByteBuffer.allocate(8), 60);
    }

    assertThat(log.getEntry(1)).isNull();
    assertThat(failures).singleElement().isInstanceOf(DamagedFileException.class);
  }

  @Test
  void aFailedWriteIsNeverReportedAsStored() throws IOException {
    reopen(LogPosition.NONE);
    append(1, 5, 100);

    // An interrupt closes the file under the log, so its next write fails.
    Thread.currentThread().interrupt();
    int stored = log.appendEntries(List.of(entry(1, 6, 100)));

    assertThat(Thread.interrupted()).isTrue();
    assertThat(stored).isZero();
    assertThat(log.last().index()).isEqualTo(5);
    assertThat(failures).singleElement().asString().contains("Cannot write the log");
  }

  private void reopenOn(Path file, byte[] content) throws IOException {
    log.close();
    Files.write(file, content);
    open(LogPosition.NONE);
  }

  private void reopen(LogPosition checkpoint) throws IOException {
    if (log != null) {
      log.close();
    }
    open(checkpoint);
    log.repair();
  }

  private void open(LogPosition checkpoint) throws IOException {
    LogScan scan = LogScan.of(folder, checkpoint);
    damage = scan.damage();
    log = new SegmentLog(folder, scan, _ -> {}, failures::add);
  }

  private List<LogEntry> append(long term, int count, int length) {
    long first = log.last().index() + 1;
    List<LogEntry> entries =
        LongStream.range(first, first + count).mapToObj(i -> entry(term, i, length)).toList();
    assertThat(log.appendEntries(entries)).isEqualTo(count);
    return entries;
  }

  private static LogEntry entry(long term, long index, int length) {
    byte[] data = new byte[length];
    new Random(term * 1_000 + index).nextBytes(data);
    LogEntry entry = new LogEntry(EntryType.ENTRY_TYPE_DATA);
    entry.setId(new LogId(index, term));
    entry.setData(ByteBuffer.wrap(data));
    return entry;
  }
}
