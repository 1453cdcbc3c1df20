package dev.abreast.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/** Runs programs as a user would, in one folder, and stops them all when it is closed. */
final class Shell implements AutoCloseable {
  static final Path ROOT = Path.of("../..").toAbsolutePath().normalize();
  static final Path LAUNCHER = ROOT.resolve("tools/cli/target/dist/bin/abreast");
  static final int TIMEOUT_SECONDS = 180;
  private static final Set<Integer> CLAIMED_PORTS = ConcurrentHashMap.newKeySet();

  /** A program that has been started. Its standard output and error go to one file each. */
  record Program(Process process, Path stdout, Path stderr) {
    String out() throws IOException {
      return Files.readString(stdout);
    }

    String err() throws IOException {
      return Files.readString(stderr);
    }

    int exitCode() throws IOException, InterruptedException {
      assertThat(process.waitFor(TIMEOUT_SECONDS, TimeUnit.SECONDS)).as(out() + err()).isTrue();
      return process.exitValue();
    }

    /** Its output, once it has ended well. */
    String result() throws IOException, InterruptedException {
      assertThat(exitCode()).as(out() + err()).isZero();
      return out();
    }

    /** Waits for text on either stream. */
    Program awaitOutput(String text) throws Exception {
      await(() -> !process.isAlive() || (out() + err()).contains(text));
      assertThat(out() + err()).contains(text);
      return this;
    }
  }

  final Path folder;
  private final List<Process> started = new ArrayList<>();

  Shell(Path folder) {
    this.folder = folder;
  }

  Program abreast(Object... arguments) throws IOException {
    List<Object> command = new ArrayList<>(List.of(LAUNCHER));
    command.addAll(Arrays.asList(arguments));
    return start(command.toArray());
  }

  Program start(Object... command) throws IOException {
    Path stdout = Files.createTempFile(folder, "program", ".out");
    Path stderr = Files.createTempFile(folder, "program", ".err");
    ProcessBuilder builder =
        new ProcessBuilder(Arrays.stream(command).map(String::valueOf).toList())
            .directory(folder.toFile())
            .redirectOutput(stdout.toFile())
            .redirectError(stderr.toFile());
    builder.environment().keySet().removeIf(name -> name.startsWith("ABREAST_"));
    builder.environment().put("ABREAST_JAVA_OPTS", "-Xmx1g");
    Process process = builder.start();
    process.getOutputStream().close();
    started.add(process);
    return new Program(process, stdout, stderr);
  }

  /** Starts {@code abreast cluster} in the folder {@code data}, and waits until it is ready. */
  Program cluster(int port, Object... arguments) throws Exception {
    List<Object> command = new ArrayList<>(List.of("cluster", "--dir", "data", "--port", port));
    command.addAll(Arrays.asList(arguments));
    return abreast(command.toArray()).awaitOutput("The cluster is ready");
  }

  /** The first of 20 ports in a row that are free, below those that the kernel hands out. */
  static int freePorts() {
    return ThreadLocalRandom.current()
        .ints(10_000, 350, 495)
        .map(block -> block * 20)
        .filter(CLAIMED_PORTS::add)
        .filter(first -> IntStream.range(first, first + 20).allMatch(Shell::isFree))
        .findFirst()
        .orElseThrow();
  }

  static void await(Callable<Boolean> condition) throws Exception {
    long deadline = System.nanoTime() + TimeUnit.SECONDS.toNanos(TIMEOUT_SECONDS);
    while (!condition.call()) {
      assertThat(deadline - System.nanoTime()).as("time left to wait").isPositive();
      Thread.sleep(25);
    }
  }

  private static boolean isFree(int port) {
    try (ServerSocket _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      return true;
    } catch (IOException taken) {
      return false;
    }
  }

  @Override
  public void close() {
    List<ProcessHandle> all = new ArrayList<>();
    for (Process process : started) {
      all.add(process.toHandle());
      all.addAll(process.descendants().toList());
    }
    all.forEach(ProcessHandle::destroyForcibly);
    started.forEach(process -> process.onExit().join());
  }
}
