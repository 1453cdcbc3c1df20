package dev.abreast.replication.raft;

import dev.abreast.replication.storage.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * Holds back one or two voters whose folders release 0.7.0 or an earlier one wrote. Those had no
 * {@link GrowthLimit}, so the folders may be snapshots of what is now a minority, and nothing in
 * them would show it.
 *
 * <p>It lets an upgrade pass, in which the voter was stopped cleanly since the machine's last boot,
 * or another voter is running. Otherwise the operator must say that the folder is current. The
 * answer is kept, since the cluster can't be outgrown any more. The keeper thread calls it, and any
 * thread may ask for its state.
 */
final class EarlyFolderCheck {
  private static final int LAST_LEVEL_WITHOUT_LIMIT = 6;
  private static final int MOST_VOTERS = 2;

  private final RaftConfig config;
  private final Transport transport;
  private final Path answer;
  private volatile int doubtedVoters;

  EarlyFolderCheck(RaftConfig config, Transport transport) {
    this.config = config;
    this.transport = transport;
    answer = config.folder().path().resolve("is-current");
  }

  /** To be called before any other voter hears of the disk. The machine holds its checkpoint. */
  void start(RaftDisk disk, StateMachine machine) throws IOException {
    if (!disk.isWhole()
        || disk.lastLevel(machine) > LAST_LEVEL_WITHOUT_LIMIT
        || Files.exists(answer)) {
      return;
    }
    Membership members = disk.membership();
    int voters = members == null ? 0 : members.everyone().size();
    if (voters > MOST_VOTERS) {
      return;
    }
    if (disk.position().equals(LogPosition.FOUNDING) || disk.appliedMark().wasSealedSinceBoot()) {
      noteAnswer();
    } else {
      doubtedVoters = voters;
    }
  }

  /** Whether the voter may go on. It may take a few seconds. */
  boolean tryToSettle() throws IOException {
    if (doubtedVoters > 0 && (Files.exists(answer) || isAnotherRunning())) {
      noteAnswer();
      doubtedVoters = 0;
    }
    return doubtedVoters == 0;
  }

  /** Whether the voter must give no status, which the other of its pair would go by. */
  boolean keepsSilent() {
    return doubtedVoters > 1;
  }

  /** What the voter waits for, or null. */
  @Nullable String reason() {
    return doubtedVoters == 0
        ? null
        : ("waiting to be told that this folder is current. Release 0.7.0 or an earlier one wrote"
                + " it, and could have added voters since. If it is not an old copy, create the"
                + " empty file %s. Otherwise start on an empty folder, with the present --voters")
            .formatted(answer);
  }

  private boolean isAnotherRunning() {
    return RollCall.take(transport, config.others(), RaftMessages.Ask.STATUS).values().stream()
        .anyMatch(said -> said.whole() && said.clusterId().equals(config.folder().clusterId()));
  }

  private void noteAnswer() throws IOException {
    Disk.replace(answer, ByteBuffer.allocate(0));
  }
}
