package dev.abreast.replication.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The folder that one process keeps one cluster's data in. Any thread may call it. */
public final class DataFolder implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(DataFolder.class);
  private static final FileFormat IDENTITY = new FileFormat(0x41424944, 1);

  private final Path path;
  private final FileChannel lock;
  private final Checkpoints checkpoints;
  private volatile @Nullable String clusterId;

  private DataFolder(Path path, FileChannel lock) throws IOException {
    this.path = path;
    this.lock = lock;
    clusterId = readClusterId(path.resolve("identity"));
    checkpoints = new Checkpoints(Disk.createFolder(path.resolve("checkpoints")));
    if (clusterId == null) {
      try (Checkpoint checkpoint = checkpoints.latest()) {
        if (checkpoint != null) {
          reassign(checkpoint.clusterId());
        }
      } catch (DamagedFileException e) {
        LOG.debug("The checkpoint doesn't name the cluster either", e);
      }
    }
  }

  /**
   * Creates the folder if it is missing, and locks it.
   *
   * @throws IOException if another process uses it, or another version of Abreast wrote it
   */
  public static DataFolder open(Path path) throws IOException {
    FileChannel lock = FileChannel.open(Disk.createFolder(path).resolve("lock"), CREATE, WRITE);
    try {
      if (lock.tryLock() != null) {
        return new DataFolder(path, lock);
      }
    } catch (OverlappingFileLockException e) {
      LOG.debug("This process holds the lock already", e);
    } catch (IOException e) {
      lock.close();
      throw e;
    }
    lock.close();
    throw new IOException(path + " is in use by another node: stop it, or choose another folder");
  }

  public Path path() {
    return path;
  }

  public Checkpoints checkpoints() {
    return checkpoints;
  }

  /** The cluster that the data belongs to, or null before the node has joined one. */
  public @Nullable String clusterId() {
    return clusterId;
  }

  /**
   * Durably records the cluster that this node has joined.
   *
   * @throws IOException if the folder belongs to another one
   */
  public synchronized void adopt(String id) throws IOException {
    if (clusterId == null) {
      reassign(id);
    } else if (!id.equals(clusterId)) {
      throw new IOException(
          "%s holds the data of cluster %s, not of %s: start this node on an empty folder"
              .formatted(path, clusterId, id));
    }
  }

  /** Gives the folder to a cluster whatever it belonged to, which is how a new one is founded. */
  public synchronized void reassign(String id) throws IOException {
    Disk.replace(path.resolve("identity"), IDENTITY.header(id.getBytes(UTF_8)));
    clusterId = id;
  }

  /** Releases the lock. */
  @Override
  public void close() throws IOException {
    lock.close();
  }

  private static @Nullable String readClusterId(Path file) throws IOException {
    if (!Files.exists(file)) {
      return null;
    }
    try (FileChannel channel = FileChannel.open(file)) {
      return UTF_8.decode(IDENTITY.readHeader(file, channel, 0)).toString();
    } catch (DamagedFileException e) {
      LOG.warn("{}. The cluster id will be taken from the data.", e.getMessage());
      return null;
    }
  }
}
