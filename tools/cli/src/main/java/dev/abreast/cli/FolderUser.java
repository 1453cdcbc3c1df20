package dev.abreast.cli;

import dev.abreast.replication.storage.DataFolder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Finds and stops the node that runs on a data folder, by the lock file that it has open. */
final class FolderUser {
  private static final List<String> NODE_COMMAND = List.of(Abreast.class.getName(), "node");
  private static final Duration STOPPING = Duration.ofSeconds(30);
  private static final Duration POLL = Duration.ofMillis(10);

  private final Path lock;

  FolderUser(Path folder) {
    lock = folder.resolve(DataFolder.LOCK);
  }

  /** A node of another user, container or machine is not found. */
  Optional<ProcessHandle> node() {
    return ProcessHandle.allProcesses().filter(this::isNodeOfFolder).findAny();
  }

  /** Sends SIGTERM, and later SIGKILL, until the node has let go of the folder. */
  void stop(ProcessHandle node) throws IOException, InterruptedException {
    node.destroy();
    if (!awaitRelease(node)) {
      node.destroyForcibly();
      if (!awaitRelease(node)) {
        throw new IOException("the node with process id " + node.pid() + " does not stop");
      }
    }
  }

  private boolean awaitRelease(ProcessHandle node) throws InterruptedException {
    long deadline = System.nanoTime() + STOPPING.toNanos();
    while (hasLockOpen(node)) {
      if (System.nanoTime() - deadline > 0) {
        return false;
      }
      Thread.sleep(POLL);
    }
    return true;
  }

  private boolean isNodeOfFolder(ProcessHandle process) {
    List<String> arguments = process.info().arguments().map(List::of).orElse(List.of());
    return Collections.indexOfSubList(arguments, NODE_COMMAND) >= 0 && hasLockOpen(process);
  }

  private boolean hasLockOpen(ProcessHandle process) {
    try (Stream<Path> open = Files.list(Path.of("/proc/" + process.pid(), "fd"))) {
      return open.anyMatch(this::isLock);
    } catch (IOException | UncheckedIOException ended) {
      return false;
    }
  }

  private boolean isLock(Path descriptor) {
    try {
      return Files.isSameFile(descriptor, lock);
    } catch (IOException closed) {
      return false;
    }
  }
}
