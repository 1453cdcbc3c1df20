package dev.abreast.graph;

import static dev.abreast.graph.Graphs.truck;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.abreast.model.Commit;
import dev.abreast.model.Outcome;
import dev.abreast.model.RetryKey;
import dev.abreast.oracle.NaiveGraph;
import dev.abreast.oracle.RandomCommits;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.channels.Channels;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class IncrementTest {
  private static final GraphOptions NO_HISTORY = new GraphOptions(0, 0);

  private Graph graph = new Graph(NO_HISTORY);

  /** Newest first, as {@link Graph#read} takes them. */
  private final List<byte[]> files = new ArrayList<>();

  @ParameterizedTest
  @MethodSource("dev.abreast.graph.ModelTest#seeds")
  void aGraphThatRestartsFromIncrementsAgreesWithOneThatNeverDoes(long seed) throws IOException {
    SplittableRandom random = new SplittableRandom(seed);
    Graph steady = new Graph();
    RandomCommits small = new RandomCommits(seed);
    HubCommits hubs = new HubCommits(seed, 300);
    Supplier<Commit> commits =
        seed % 2 == 0 ? hubs::next : () -> small.next(Graphs.contents(steady.pinNewest()));
    List<Commit> sent = new ArrayList<>(List.of(small.population(0)));
    steady.apply(0, sent.getFirst());
    graph.apply(0, sent.getFirst());
    saveWhole();
    for (long time = 0; time < 150_000; time += 500) {
      Checkpoint checkpoint = random.nextInt(5) == 0 ? graph.checkpoint(true) : null;
      Commit commit =
          random.nextInt(8) == 0
              ? sent.get(random.nextInt(sent.size()))
              : commits.get().withRetryKey(new RetryKey("w" + random.nextInt(9), time));
      sent.add(commit);
      Outcome outcome = steady.apply(time, commit);
      assertThat(graph.apply(time, commit)).isEqualTo(outcome);
      if (checkpoint != null) {
        // Written only now, so it must find the old values of what that commit changed.
        saveIncrement(checkpoint);
        if (random.nextInt(3) == 0) {
          graph.close();
          graph = load();
          assertThat(graph.apply(time, commit)).isEqualTo(outcome);
          assertThat(graph.head()).isEqualTo(steady.head());
          assertThat(Graphs.contents(graph.pinNewest()))
              .isEqualTo(Graphs.contents(steady.pinNewest()));
        }
      }
    }
  }

  @Test
  void incrementsHoldOneRevisionWhileCommitsGoOn() throws IOException {
    saveWhole();
    AtomicBoolean done = new AtomicBoolean();
    Runnable write =
        () -> {
          HubCommits commits = new HubCommits(1, 300);
          while (!done.get()) {
            graph.apply(0, commits.next());
          }
        };
    CompletableFuture<Void> writer =
        CompletableFuture.runAsync(write, task -> new Thread(task).start());
    try (Graph replayed = new Graph(NO_HISTORY)) {
      HubCommits again = new HubCommits(1, 300);
      while (files.size() < 40) {
        Checkpoint checkpoint = graph.checkpoint(true);
        while (graph.revision() < checkpoint.head().revision() + 3 && !writer.isDone()) {
          Thread.onSpinWait();
        }
        saveIncrement(checkpoint);
      }
      done.set(true);
      writer.join();
      Graph loaded = load();
      while (replayed.revision() < loaded.revision()) {
        replayed.apply(0, again.next());
      }
      assertThat(Graphs.contents(loaded.pinNewest()))
          .isEqualTo(Graphs.contents(replayed.pinNewest()));
    } finally {
      done.set(true);
    }
  }

  @Test
  void anIncrementLeavesOutWhatHasNotChanged() throws IOException {
    for (long id = 0; id < 1000; id++) {
      graph.apply(0, Commit.of(Graphs.put(truck(id), "name", "x".repeat(100))));
    }
    saveWhole();
    graph.apply(0, Commit.of(Graphs.put(truck(7), "name", "y")));
    saveIncrement(graph.checkpoint(true));

    assertThat(files.getFirst().length).isLessThan(files.getLast().length / 100);
    assertThat(Graphs.property(load().pinNewest(), truck(7), "name")).isEqualTo("y");
  }

  @Test
  void aReplicaAddsToAVotersCheckpoint() throws IOException {
    graph.apply(0, Commit.of(Graphs.put(truck(1))).withRetryKey(new RetryKey("w", 1)));
    saveWhole();
    graph.apply(0, Commit.of(Graphs.put(truck(2))));
    saveIncrement(graph.checkpoint(false));

    NaiveGraph expected = Graphs.contents(graph.pinNewest());
    assertThat(Graphs.contents(load().pinNewest())).isEqualTo(expected);
    assertThat(load().stats().retryOutcomes()).isZero();
  }

  @Test
  void anIncrementLoadsOnlyWithItsOwnParent() throws IOException {
    saveWhole();
    for (long id = 0; id < 2; id++) {
      graph.apply(0, Commit.of(Graphs.put(truck(id))));
      saveIncrement(graph.checkpoint(true));
    }

    files.remove(1);
    assertThatIOException().isThrownBy(this::load).withMessageContaining("another's parent");
    files.removeLast();
    assertThatIOException().isThrownBy(this::load).withMessageContaining("cut short");
  }

  private void saveWhole() {
    Checkpoint checkpoint = graph.checkpoint(true);
    files.add(Graphs.bytes(checkpoint));
    checkpoint.markSaved();
  }

  private void saveIncrement(Checkpoint checkpoint) throws IOException {
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    checkpoint.writeIncrementTo(Channels.newChannel(out));
    checkpoint.markSaved();
    files.addFirst(out.toByteArray());
  }

  private Graph load() throws IOException {
    ByteArrayOutputStream all = new ByteArrayOutputStream();
    files.forEach(all::writeBytes);
    return Graphs.load(all.toByteArray(), NO_HISTORY);
  }
}
