package dev.abreast.faults.cluster;

import java.io.IOException;

/** Runs the system's commands, for what Java has no call. */
final class SystemCommand {
  private SystemCommand() {}

  /** Returns what the command printed. */
  static String run(String... command) throws IOException, InterruptedException {
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    String output = process.inputReader().readAllAsString();
    if (process.waitFor() != 0) {
      throw new IOException(String.join(" ", command) + " failed: " + output);
    }
    return output;
  }
}
