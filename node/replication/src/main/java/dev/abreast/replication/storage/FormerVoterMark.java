package dev.abreast.replication.storage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Says that a leader has told this node that it is not a voter, since it last ran as one. Its
 * voter's files stay for a recovery, and don't show that.
 */
public final class FormerVoterMark {
  private static final FileFormat FORMAT = new FileFormat(0x41424656, 1);

  private final Path voterFiles;
  private final Path file;

  public FormerVoterMark(DataFolder folder) {
    voterFiles = folder.path().resolve("raft");
    file = voterFiles.resolve("former-voter");
  }

  /** Whether the folder is a voter's, which no leader has been heard to do without. */
  public boolean mayStillVote() {
    return Files.isDirectory(voterFiles) && !Files.exists(file);
  }

  public void set() throws IOException {
    if (mayStillVote()) {
      Disk.replace(file, FORMAT.header(new byte[0]));
    }
  }

  public void clear() throws IOException {
    Files.deleteIfExists(file);
  }
}
