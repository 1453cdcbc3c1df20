package dev.abreast.replication.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * Says that a lone voter's data has gone on to a new cluster, so that nothing may open its folder.
 * It takes the place of the folder's identity, as a later version of that file, which every release
 * refuses.
 *
 * @param successor the folder that was made to start the new cluster
 */
public record GrownMark(String oldClusterId, String newClusterId, Path successor) {
  /** The low versions stay free for the identity itself. */
  private static final FileFormat FORMAT = new FileFormat(DataFolder.IDENTITY.magic(), 1001);

  /** The mark of this folder, or null. It needs no lock. */
  public static @Nullable GrownMark read(Path folder) throws IOException {
    Path file = fileIn(folder);
    try (FileChannel channel = FileChannel.open(file)) {
      if (FileFormat.uncheckedVersion(file, channel) != FORMAT.version()) {
        return null;
      }
      String[] fields = UTF_8.decode(FORMAT.readHeader(file, channel, 0)).toString().split("\n", 3);
      return new GrownMark(fields[0], fields[1], Path.of(fields[2]));
    } catch (NoSuchFileException | DamagedFileException e) {
      return null;
    }
  }

  static void requireNone(Path folder) throws IOException {
    GrownMark mark = read(folder);
    if (mark != null) {
      throw new IOException(mark.explain(folder));
    }
  }

  /** Marks the folder, durably. It must be closed next. */
  public void write(DataFolder folder) throws IOException {
    String fields = String.join("\n", oldClusterId, newClusterId, successor.toString());
    DataFolder.deleteIdentityCopy(folder.path());
    Disk.replace(fileIn(folder.path()), FORMAT.header(fields.getBytes(UTF_8)));
  }

  /** Gives the folder back to its old cluster. */
  public void remove(Path folder) throws IOException {
    Disk.replace(fileIn(folder), DataFolder.IDENTITY.header(oldClusterId.getBytes(UTF_8)));
  }

  /** Whether this folder belongs to the new cluster. A node may be running on it. */
  public boolean isSucceededBy(Path folder) throws IOException {
    return read(folder) == null && newClusterId.equals(DataFolder.readClusterId(folder));
  }

  /** Why the marked folder is refused, for the operator. */
  public String explain(Path folder) {
    return ("%s is from before 'abreast grow' moved its data to cluster %s, in %s, and it lacks"
            + " every commit made since. Use that cluster's folders. If they are all gone,"
            + " 'abreast grow --undo' frees this one")
        .formatted(folder, newClusterId, successor);
  }

  private static Path fileIn(Path folder) {
    return folder.resolve("identity");
  }
}
