package dev.abreast.faults.cluster;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** A node's data folder, and the place for an earlier copy of it. */
record Disk(Path data, Path oldCopy) {
  void wipe() throws IOException, InterruptedException {
    SystemCommand.run("rm", "-rf", data.toString());
  }

  /** While the node stands still, this is what a snapshot of its volume would hold. */
  void copy() throws IOException, InterruptedException {
    SystemCommand.run("rm", "-rf", oldCopy.toString());
    SystemCommand.run("cp", "-a", data.toString(), oldCopy.toString());
  }

  boolean hasCopy() {
    return Files.exists(oldCopy);
  }

  void restore() throws IOException, InterruptedException {
    wipe();
    SystemCommand.run("cp", "-a", oldCopy.toString(), data.toString());
  }

  /** Does one of these at random, and says what the node then has. */
  String keepWipeOrRestore(RandomGenerator random) throws IOException, InterruptedException {
    int kind = random.nextInt(4);
    if (kind == 0) {
      return "its own disk";
    } else if (kind == 1 || !hasCopy()) {
      wipe();
      return "an empty disk";
    }
    restore();
    return "an old disk";
  }

  /** Flips a bit of one file, cuts it short or deletes it, and says which. */
  String damage(RandomGenerator random) throws IOException {
    List<Path> files;
    try (Stream<Path> all = Files.find(data, 3, (_, it) -> it.isRegularFile() && it.size() > 0)) {
      files = all.sorted().toList();
    }
    Path victim = files.get(random.nextInt(files.size()));
    int kind = random.nextInt(4);
    if (kind == 0) {
      Files.delete(victim);
      return "deleted " + victim;
    }
    try (var file = new RandomAccessFile(victim.toFile(), "rw")) {
      // Files may end in unused space, so the start is likelier.
      long at = (long) (Math.pow(random.nextDouble(), 3) * file.length());
      if (kind == 1) {
        file.setLength(at);
        return "cut " + victim + " at byte " + at;
      }
      file.seek(at);
      int flipped = file.read() ^ (1 << random.nextInt(8));
      file.seek(at);
      file.write(flipped);
      return "flipped a bit of " + victim + " at byte " + at;
    }
  }

  /** Whether a checkpoint is half written, be it the node's own or one from a peer. */
  boolean hasCheckpointDraft() {
    try (Stream<Path> files = Files.list(data.resolve("checkpoints"))) {
      return files.anyMatch(file -> file.toString().endsWith(".draft"));
    } catch (IOException notCreatedYet) {
      return false;
    }
  }
}
