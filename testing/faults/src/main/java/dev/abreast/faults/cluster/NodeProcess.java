package dev.abreast.faults.cluster;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.util.stream.Collectors.joining;

import dev.abreast.protocol.ValueJson;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.net.URI;
import java.net.URLConnection;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One node's process. The thread that makes the faults steers it. */
final class NodeProcess {
  private static final int STATUS_TIMEOUT_MILLIS = 2000;

  final int number;
  final String name;
  final String url;
  final String address;
  final Disk disk;

  /** Whether the cluster counts it as a voter. */
  volatile boolean votes;

  private final Path clock;
  private final ProcessBuilder command;
  private final Consumer<String> onFailure;

  /** Null while the node is meant to be down. */
  private volatile @Nullable Process process;

  NodeProcess(int number, Path folder, ClusterOptions options, Consumer<String> onFailure)
      throws IOException {
    this.number = number;
    this.onFailure = onFailure;
    votes = number < options.voters();
    name = "node-" + (number + 1);
    String listen = "127.0.0.1:" + options.port(number);
    url = "http://" + listen;
    Path home = Files.createDirectory(folder.resolve(name));
    address = Network.HOST + ":" + options.port(number);
    disk = new Disk(home.resolve("data"), home.resolve("old-data"));
    clock = home.resolve("clock");
    Path hosts =
        Files.writeString(
            home.resolve("hosts"),
            Network.address(number) + " " + Network.HOST + "\n127.0.0.1 localhost\n");
    command =
        new ProcessBuilder(
                options.launcher().toString(),
                "node",
                "--name=" + name,
                "--data=" + disk.data(),
                "--listen=" + listen,
                "--advertise=" + address,
                "--client-url=" + url)
            .redirectErrorStream(true)
            .redirectOutput(Redirect.appendTo(folder.resolve(name + ".log").toFile()));
    Map<String, String> environment = command.environment();
    environment.put(
        "ABREAST_JAVA_OPTS",
        String.join(
            " ", options.javaOptions(), MemoryGauge.JAVA_OPTION, "-Djdk.net.hosts.file=" + hosts));
    if (options.fakeTimeLibrary() != null) {
      setClock(0);
      environment.put("LD_PRELOAD", options.fakeTimeLibrary().toString());
      environment.put("FAKETIME_TIMESTAMP_FILE", clock.toString());
      environment.put("FAKETIME_CACHE_DURATION", "1");
      environment.put("FAKETIME_DONT_FAKE_MONOTONIC", "1");
      environment.put("FAKETIME_FORCE_MONOTONIC_FIX", "0");
      environment.put("FAKETIME_DISABLE_SHM", "1");
      environment.put("NO_FAKE_STAT", "1");
    }
  }

  /** Sets {@code --voters} for the node's next start. */
  void listVoters(List<NodeProcess> voters) {
    command.command().removeIf(argument -> argument.startsWith("--voters="));
    command
        .command()
        .add(voters.stream().map(it -> it.address).collect(joining(",", "--voters=", "")));
  }

  /** Starts the node, unless it runs. */
  void start() throws IOException {
    if (process != null) {
      return;
    }
    Process started = command.start();
    process = started;
    var _ =
        started
            .onExit()
            .thenRun(() -> {
              if (started.equals(process)) {
                onFailure.accept(name + " exited by itself with " + started.exitValue());
                process = null;
              }
            });
  }

  /** Sends SIGKILL, and returns the process without waiting for it. */
  @Nullable Process beginKill() {
    Process running = process;
    process = null;
    return running == null ? null : running.destroyForcibly();
  }

  /** Sends SIGTERM, and waits for the node to hand over and drain. */
  void terminate() throws InterruptedException {
    Process running = process;
    process = null;
    if (running != null) {
      running.destroy();
      if (!running.waitFor(60, TimeUnit.SECONDS)) {
        onFailure.accept(name + " was still running a minute after SIGTERM");
        running.destroyForcibly().waitFor();
      }
    }
  }

  void pause() throws IOException, InterruptedException {
    signal("STOP");
  }

  void resume() throws IOException, InterruptedException {
    signal("CONT");
  }

  /** Keeps a snapshot of the running node's volume, in place of any earlier one. */
  void copyDisk() throws IOException, InterruptedException {
    pause();
    disk.copy();
    resume();
  }

  private void signal(String signal) throws IOException, InterruptedException {
    Process running = process;
    if (running != null) {
      SystemCommand.run("sh", "-c", "kill -" + signal + " " + running.pid());
    }
  }

  /** Sets the time of day this far from the true one, within a second. */
  void setClock(long offsetSeconds) throws IOException {
    Path draft = clock.resolveSibling("clock.draft");
    Files.move(Files.writeString(draft, "%+d\n".formatted(offsetSeconds)), clock, ATOMIC_MOVE);
  }

  /** The fields of {@code /v1/status}; none if the node does not answer. */
  Map<?, ?> status() {
    try {
      return ValueJson.decode(get("/v1/status")) instanceof Map<?, ?> map ? map : Map.of();
    } catch (IOException down) {
      return Map.of();
    }
  }

  byte[] get(String path) throws IOException {
    URLConnection connection = URI.create(url + path).toURL().openConnection();
    connection.setConnectTimeout(STATUS_TIMEOUT_MILLIS);
    connection.setReadTimeout(STATUS_TIMEOUT_MILLIS);
    try (var body = connection.getInputStream()) {
      return body.readAllBytes();
    }
  }

  /** Null while the node is down. Any thread may ask. */
  @Nullable Process process() {
    return process;
  }

  boolean isReady() {
    return status().get("ready") instanceof Boolean ready && ready;
  }

  /** Resident memory, or 0 while the node is down. Any thread may ask. */
  long residentMib() {
    Process running = process;
    if (running == null) {
      return 0;
    }
    try {
      String pages = Files.readString(Path.of("/proc/" + running.pid() + "/statm"));
      return Long.parseLong(pages.split(" ", -1)[1]) >> 8;
    } catch (IOException exited) {
      return 0;
    }
  }

  @Override
  public String toString() {
    return name;
  }
}
