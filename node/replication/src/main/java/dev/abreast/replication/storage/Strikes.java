package dev.abreast.replication.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Counts the times running that a voter has had to set its data aside. After the second it may not
 * start: whatever makes it decide commits otherwise is still there, and with one more voter of its
 * kind it would outvote those that are right. The count is in the names of files, whose text is
 * only for the operator.
 */
public final class Strikes {
  private final Path folder;
  private final Path first;
  private final Path second;

  public Strikes(DataFolder data) {
    folder = data.path();
    first = folder.resolve("outvoted-once");
    second = folder.resolve("outvoted-twice");
  }

  /** Durably counts one more. */
  public void add(String why) throws IOException {
    Disk.replace(Files.exists(first) ? second : first, UTF_8.encode(why + "\n"));
  }

  /** The voter has agreed with the others for long enough that the next time is a first again. */
  public void forgive() throws IOException {
    Files.deleteIfExists(first);
  }

  /** Throws if the voter must stay stopped. */
  public void requireFewerThanTwo() throws IOException {
    if (Files.exists(second)) {
      throw new IOException(
          ("this voter's data has twice running differed from the other voters', so it stays"
                  + " stopped. If it was just upgraded, upgrade no other voter, and go back to the"
                  + " release that it ran before. Otherwise check its machine. Then start it on an"
                  + " empty folder, or delete %s. The data that it had is in the set-aside folders"
                  + " in %s")
              .formatted(second, folder));
    }
  }
}
