package dev.abreast.cli;

import dev.abreast.bench.Broadcast;
import dev.abreast.bench.measure.Latencies;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tools.jackson.core.type.TypeReference;

@Command(
    name = "floor",
    description = "Time a bare broadcast on loopback: the least that a hot commit can take here.",
    footer = "  abreast bench floor --sockets 24000 --bytes 300 --senders 24")
final class BenchFloorCommand implements Callable<Integer> {
  private static final int ROUNDS = 20;

  @Option(names = "--sockets", required = true, paramLabel = "N", description = "The receivers.")
  private int sockets;

  @Option(names = "--bytes", required = true, paramLabel = "N", description = "The message's size.")
  private int bytes;

  @Option(names = "--senders", required = true, paramLabel = "N", description = "Writing threads.")
  private int senders;

  @Option(
      names = "--threads",
      paramLabel = "N",
      description = "Reading threads in each process, as for the bench command.")
  private int threads = BenchOptions.defaultThreads();

  /** Set on the processes that {@link #measure} starts. */
  @Option(names = "--part", hidden = true)
  private boolean part;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (sockets < 1 || bytes < 1 || senders < 1 || threads < 1) {
      throw new IllegalArgumentException(
          "the sockets, bytes, senders and threads must be positive");
    }
    System.out.println(
        Json.MAPPER.writeValueAsString(
            part
                ? Broadcast.measure(sockets, bytes, senders, threads, ROUNDS)
                : measure(sockets, bytes, senders, threads)));
    return Exit.OK;
  }

  /** Splits the sockets over processes, and takes the slowest one's time for each round. */
  static Latencies.Summary measure(int sockets, int bytes, int senders, int threads)
      throws IOException, InterruptedException {
    int parts = BenchOptions.processesFor(2L * sockets);
    List<Process> processes = new ArrayList<>();
    Map<Long, List<Long>> rounds = new HashMap<>();
    try {
      for (int i = 0; i < parts; i++) {
        processes.add(
            BenchOptions.process(
                    "floor",
                    "--part",
                    "--sockets=" + Math.ceilDiv(sockets, parts),
                    "--bytes=" + bytes,
                    "--senders=" + Math.ceilDiv(senders, parts),
                    "--threads=" + threads)
                .start());
      }
      for (Process process : processes) {
        byte[] output = process.getInputStream().readAllBytes();
        if (process.waitFor() != Exit.OK) {
          throw new IOException("a part of the broadcast failed");
        }
        Json.MAPPER
            .readValue(output, new TypeReference<Map<Long, Long>>() {})
            .forEach(
                (round, nanos) -> rounds.computeIfAbsent(round, _ -> new ArrayList<>()).add(nanos));
      }
    } finally {
      processes.forEach(Process::destroy);
    }
    Latencies slowest = new Latencies();
    rounds.values().stream()
        .filter(times -> times.size() == parts)
        .forEach(times -> slowest.record(times.stream().reduce(0L, Math::max)));
    return slowest.summary();
  }
}
