package dev.abreast.replication.storage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Says that this node last voted though its {@code --voters} lacked it, as a promoted standby does.
 * Such a list is then no sign that the operator means it to be a replica.
 */
public final class UnlistedVoterMark {
  private static final FileFormat FORMAT = new FileFormat(0x41425556, 1);

  private final Path file;

  public UnlistedVoterMark(DataFolder folder) {
    file = folder.path().resolve("raft").resolve("unlisted");
  }

  public boolean isSet() {
    return Files.exists(file);
  }

  public void set(boolean isUnlisted) throws IOException {
    if (!isUnlisted) {
      Files.deleteIfExists(file);
    } else if (!isSet()) {
      Disk.replace(file, FORMAT.header(new byte[0]));
    }
  }
}
