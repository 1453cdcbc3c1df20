package dev.abreast.server.warm;

import io.netty.channel.Channel;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.Stream;

/** Plays the script against a scratch node, in rounds of a crowd that comes, watches and goes. */
public final class Rehearsal {
  /** How large the graph and each round are. */
  public record Size(int users, int waves, int consolesInWave, int batchesInWave) {
    /** For the optimizing compiler. */
    public static final Size CROWD = new Size(1000, 5, 40, 16);

    /** Just enough to load the code. */
    public static final Size HANDFUL = new Size(10, 1, 6, 0);
  }

  private static final int MOST_IN_BATCH = 64;

  private final Size size;
  private final Script script;
  private final WarmUpClients clients;
  private final Channel writer;
  private final IntPredicate goesOn;

  private Rehearsal(Size size, WarmUpClients clients, IntPredicate goesOn)
      throws IOException, InterruptedException {
    this.size = size;
    script = new Script(size.users());
    this.clients = clients;
    this.goesOn = goesOn;
    List<String> load = script.load();
    writer = clients.connect(load.getFirst());
    clients.await(1);
    for (int i = 1; i < load.size() && goesOn.test(0); i++) {
      commit(List.of(load.get(i)));
    }
  }

  /**
   * Returns how many rounds it played.
   *
   * @param token may write
   * @param goesOn is asked between steps, with the number of whole rounds so far
   */
  public static int play(InetSocketAddress node, String token, Size size, IntPredicate goesOn)
      throws IOException, InterruptedException {
    try (var clients = new WarmUpClients(node, token)) {
      var rehearsal = new Rehearsal(size, clients, goesOn);
      int rounds = 0;
      while (goesOn.test(rounds)) {
        rehearsal.playRound(rounds++);
      }
      return rounds;
    }
  }

  private void playRound(int round) throws IOException, InterruptedException {
    List<Channel> consoles = new ArrayList<>();
    for (int wave = 0; wave < size.waves() && goesOn.test(round); wave++) {
      for (int i = 0; i < size.consolesInWave(); i++) {
        consoles.add(clients.connect(script.subscribe(round, i % 4 == 0 ? 1 : 0)));
      }
      consoles.add(clients.connect(script.query(round)));
      // The wave arrives among commits, whose answers are counted with its own.
      for (int batch = 0; batch < size.batchesInWave(); batch++) {
        int commits = MOST_IN_BATCH >> (batch % 4);
        commit(Stream.generate(script::nextCommit).limit(commits).toList());
      }
      clients.await(size.consolesInWave() + 1);
    }
    commit(List.of(script.hotCommit(false)));
    commit(List.of(script.hotCommit(true)));
    for (Channel console : consoles) {
      var _ = console.close();
    }
  }

  private void commit(List<String> commits) throws IOException, InterruptedException {
    WarmUpClients.send(writer, commits);
    clients.await(commits.size());
  }
}
