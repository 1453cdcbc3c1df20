package dev.abreast.replication.storage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Says that a leader has told this node that it is not a voter, since it last ran as one. Its
 * voter's files stay for a recovery, and don't show that.
 */
public final class FormerVoterMark {
  static final String FILE = "former-voter";

  private static final FileFormat FORMAT = new FileFormat(0x41424656, 1);

  private final Path voterFiles;
  private final Path file;

  public FormerVoterMark(DataFolder folder) {
    this(folder.path());
  }

  public FormerVoterMark(Path folder) {
    voterFiles = folder.resolve("raft");
    file = voterFiles.resolve(FILE);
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

  /**
   * For a node that starts as the only voter. As a replica it has stored the cluster's epoch, so if
   * its old log led alone, nothing would show that the cluster has gone on without it.
   */
  public void requireUnset() throws IOException {
    if (Files.exists(file)) {
      throw new IOException(
          "this node has been a replica since it last voted, so it can't be the only voter. Name the cluster's voters in --voters, or found a new cluster on this folder with 'abreast recover'");
    }
  }

  /**
   * For a node that the voters count on again, or are about to. Merely starting as one shows
   * nothing.
   */
  public void clear() throws IOException {
    if (Files.deleteIfExists(file)) {
      Disk.syncFolder(voterFiles);
    }
  }
}
