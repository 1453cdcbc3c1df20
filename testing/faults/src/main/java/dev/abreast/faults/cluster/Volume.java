package dev.abreast.faults.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** A file system of one node's own, in a sparse image, which can be frozen. It needs root. */
final class Volume {
  /**
   * Thaws when its input ends, so nothing stays frozen even if the suite is killed. On a folder
   * that is no mount point, fsfreeze would stop the file system around it.
   */
  private static final String FREEZER =
      """
      trap '' INT TERM HUP PIPE
      mountpoint -q "$0" && fsfreeze --freeze "$0" || exit
      echo frozen
      read -r _
      fsfreeze --unfreeze "$0"
      """;

  final Path root;
  private boolean isMounted;
  private @Nullable Process freezer;

  Volume(Path root) {
    this.root = root;
  }

  synchronized void mount() throws IOException, InterruptedException {
    String image = root + ".img";
    Files.createDirectory(root);
    SystemCommand.run("mkfs.ext4", "-q", image, "16G");
    SystemCommand.run("mount", "-o", "loop", image, root.toString());
    isMounted = true;
  }

  /** Makes every write hang until {@link #thaw}, stores to mapped files included. */
  synchronized void freeze() throws IOException {
    freezer =
        new ProcessBuilder("sh", "-c", FREEZER, root.toString()).redirectErrorStream(true).start();
    String answer = freezer.inputReader().readLine();
    if (!"frozen".equals(answer)) {
      throw new IOException("cannot freeze " + root + ": " + answer);
    }
  }

  synchronized boolean isFrozen() {
    return freezer != null;
  }

  synchronized void thaw() throws IOException, InterruptedException {
    if (freezer != null) {
      freezer.getOutputStream().close();
      freezer.waitFor();
      freezer = null;
    }
  }

  /** The image stays, with the node's data. */
  synchronized void unmount() throws IOException, InterruptedException {
    if (isMounted) {
      isMounted = false;
      SystemCommand.run("umount", "--lazy", root.toString());
    }
  }
}
