package dev.abreast.acceptance;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.cli.Ports;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** Runs programs as a user would, in one folder, and stops them all when it is closed. */
final class Shell implements AutoCloseable {
  static final Path ROOT = Path.of("../..").toAbsolutePath().normalize();
  static final Path LAUNCHER = ROOT.resolve("tools/cli/target/dist/bin/abreast");
  static final int TIMEOUT_SECONDS = 180;
  private static final int BLOCK = 20;
  private static final Queue<Integer> SPARE_BLOCKS = shuffledBlocks();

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

    /** The same, for a script that prints a line after each scene. Each has the usual time. */
    String resultOfScenes() throws Exception {
      while (process.isAlive()) {
        String done = out();
        await(() -> !process.isAlive() || !out().equals(done));
      }
      return result();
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

  /** Runs lines of the manual, which stop at the first that fails, against a node. */
  Program script(String lines, String url, String token) throws IOException {
    String path = "PATH=" + LAUNCHER.getParent() + ":" + System.getenv("PATH");
    return start("env", path, "ABREAST_URL=" + url, "ABREAST_TOKEN=" + token, "bash", "-ec", lines);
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
    // A killed program leaves its temporary files, so they go into the folder that the test
    // deletes.
    builder.environment().put("ABREAST_JAVA_OPTS", "-Xmx1g -Djava.io.tmpdir=" + folder);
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

  /** Starts one node. {@code voters} are their ports. */
  Program node(Object data, int port, List<Integer> voters, Object... options) throws IOException {
    String list = voters.stream().map(Shell::address).collect(joining(","));
    List<Object> command =
        new ArrayList<>(
            List.of("node", "--data", data, "--listen", address(port), "--voters", list));
    command.addAll(Arrays.asList(options));
    return abreast(command.toArray());
  }

  /** Starts a node that is its cluster's only voter. */
  Program loneVoter(Object data, int port, Object... options) throws IOException {
    return node(data, port, List.of(port), options);
  }

  /** Starts an only voter with a heap of 256 MiB, and waits until it is ready. */
  Program smallVoter(int port, Object... options) throws Exception {
    List<Object> command = new ArrayList<>(List.of("env", "ABREAST_JAVA_OPTS=-Xmx256m", LAUNCHER));
    command.addAll(
        List.of("node", "--data", "d", "--listen", address(port), "--voters", address(port)));
    command.addAll(Arrays.asList(options));
    Program node = start(command.toArray()).awaitOutput("serves clients");
    await(() -> Wire.probe(port, "GET") == 200);
    return node;
  }

  /** The nodes that {@link #cluster} started, as its manifest lists them. */
  JsonNode clusterNodes() throws IOException {
    return Wire.json(Files.readString(folder.resolve("data/cluster.json"))).path("nodes");
  }

  void killClusterNode(int number) throws IOException {
    long pid = clusterNodes().get(number).path("pid").asLong();
    ProcessHandle.of(pid).orElseThrow().destroyForcibly();
  }

  static String address(int port) {
    return "127.0.0.1:" + port;
  }

  /** The first of 20 ports in a row that are free, and the caller's until it gives them back. */
  static int freePorts() {
    return Stream.generate(SPARE_BLOCKS::remove)
        .filter(first -> Ports.areFree(first, BLOCK))
        .findFirst()
        .orElseThrow();
  }

  /** They are handed out again only after all the others, when nothing dials them any more. */
  static void giveBackPorts(int first) {
    SPARE_BLOCKS.add(first);
  }

  /** They lie above the ports that browsers refuse, and below the fault suite's. */
  private static Queue<Integer> shuffledBlocks() {
    List<Integer> blocks = new ArrayList<>();
    for (int first = 10_100; first < 16_400; first += BLOCK) {
      blocks.add(first);
    }
    Collections.shuffle(blocks);
    return new ConcurrentLinkedQueue<>(blocks);
  }

  static void await(Callable<Boolean> condition) throws Exception {
    long deadline = System.nanoTime() + TimeUnit.SECONDS.toNanos(TIMEOUT_SECONDS);
    while (!condition.call()) {
      assertThat(deadline - System.nanoTime()).as("time left to wait").isPositive();
      Thread.sleep(25);
    }
  }

  @Override
  public void close() {
    List<ProcessHandle> all = new ArrayList<>();
    for (Process process : started) {
      // The id of a process that has ended may be another's by now, whose children would be listed.
      if (process.isAlive()) {
        all.add(process.toHandle());
        all.addAll(process.descendants().toList());
      }
    }
    all.forEach(ProcessHandle::destroyForcibly);
    started.forEach(process -> process.onExit().join());
  }
}
