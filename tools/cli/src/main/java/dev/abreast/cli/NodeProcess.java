package dev.abreast.cli;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One node as a child process, which may be stopped and started again. Safe for any thread. */
public class NodeProcess {
  private static final long ANSWER_SECONDS = 2;

  public final String name;
  public final String url;
  public final Path data;
  public final Path log;

  /** Its arguments and environment may be changed for the next start. */
  protected final ProcessBuilder builder;

  private final HttpClient http;
  private @Nullable Process process;
  private long pid;

  /** Plans a node whose data and log, both named after it, lie in {@code folder}. */
  public NodeProcess(String launcher, Path folder, String name, String url, HttpClient http) {
    this.name = name;
    this.url = url;
    this.http = http;
    data = folder.resolve(name);
    log = folder.resolve(name + ".log");
    builder =
        new ProcessBuilder(launcher, "node", "--name", name, "--data", data.toString())
            .redirectErrorStream(true)
            .redirectOutput(Redirect.appendTo(log.toFile()));
    command().addAll(List.of("--listen", URI.create(url).getAuthority()));
  }

  /** The command line, to which options may be added. */
  public final List<String> command() {
    return builder.command();
  }

  /** Starts the node, unless it runs. */
  public synchronized void start() throws IOException {
    if (process == null) {
      Process started = builder.start();
      process = started;
      pid = started.pid();
      var _ = started.onExit().thenAccept(this::noteExit);
    }
  }

  private synchronized void noteExit(Process ended) {
    if (ended.equals(process)) {
      process = null;
      onExitByItself(ended.exitValue());
    }
  }

  /** Called on any thread when the process has ended, though this object did not end it. */
  protected void onExitByItself(int status) {}

  /** Null while the node is down. */
  public synchronized @Nullable Process process() {
    return process;
  }

  /** That of the process that was last started. */
  synchronized long pid() {
    return pid;
  }

  /** The body of the node's answer, if it listens and answers 200. */
  public Optional<byte[]> get(String path) {
    return http.sendAsync(
            HttpRequest.newBuilder(URI.create(url + path))
                .timeout(Duration.ofSeconds(ANSWER_SECONDS))
                .build(),
            BodyHandlers.ofByteArray())
        .handle((answer, _) ->
            Optional.ofNullable(answer).filter(a -> a.statusCode() == 200).map(HttpResponse::body))
        .join();
  }

  /** Kills these nodes at the same moment, and waits until they are gone. */
  public static void kill(List<? extends NodeProcess> nodes) {
    List<Process> dying = takeProcesses(nodes);
    dying.forEach(Process::destroyForcibly);
    dying.forEach(process -> process.onExit().join());
  }

  /** Sends SIGTERM, and says whether each node then ended in time. One that did not is killed. */
  public static boolean terminate(List<? extends NodeProcess> nodes, Duration limit) {
    List<Process> stopping = takeProcesses(nodes);
    stopping.forEach(Process::destroy);
    boolean inTime = true;
    for (Process process : stopping) {
      process.onExit().completeOnTimeout(process, limit.toMillis(), TimeUnit.MILLISECONDS).join();
      inTime &= !process.isAlive();
      process.destroyForcibly().onExit().join();
    }
    return inTime;
  }

  private static List<Process> takeProcesses(List<? extends NodeProcess> nodes) {
    return nodes.stream().map(NodeProcess::takeProcess).filter(Objects::nonNull).toList();
  }

  private synchronized @Nullable Process takeProcess() {
    Process running = process;
    process = null;
    return running;
  }

  @Override
  public String toString() {
    return name;
  }
}
