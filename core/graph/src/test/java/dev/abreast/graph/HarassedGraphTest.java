package dev.abreast.graph;

import static dev.abreast.graph.ConstrainedCommits.CASES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.graph.IndexDefinition.Field;
import dev.abreast.graph.constraint.ConstraintCommand;
import dev.abreast.graph.constraint.ConstraintScan;
import dev.abreast.graph.constraint.Rule;
import dev.abreast.graph.version.Horizon;
import dev.abreast.model.AbreastException;
import dev.abreast.model.Commit;
import dev.abreast.model.Committed;
import dev.abreast.model.Constraint;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Outcome;
import dev.abreast.model.Stage;
import dev.abreast.oracle.Seeds;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * One log goes to a quiet graph and to a harassed one, which has short history, is reloaded, and
 * has readers who build every kind of index. When shrunk, those readers also lose their revision at
 * random. Outcomes must be equal, and each index must agree with a scan.
 */
final class HarassedGraphTest {
  private static final int STEPS = 300;
  private static final Name A = Name.of("A");
  private static final Name P = Name.of("p");
  private static final Name Q = Name.of("q");

  private static final List<IndexDefinition> OF_READERS =
      List.of(
          IndexDefinition.ofEdges(Name.of("T"), Q),
          IndexDefinition.ofEdges(Name.of("U"), P),
          IndexDefinition.ofOrder(A, P),
          IndexDefinition.ofOrder(A, null),
          IndexDefinition.ofValues(A, P, Terms.ELEMENTS),
          IndexDefinition.ofValues(A, Q, Terms.UPPER),
          IndexDefinition.ofValues(A, Q, Terms.WORD_STARTS),
          IndexDefinition.ofValues(A, P, Terms.LOWER_STARTS),
          new IndexDefinition(A, List.of(new Field(P, Axis.GROUP), new Field(Q, Axis.RANK))),
          new IndexDefinition(A, List.of(new Field(Q, Axis.GROUP), new Field(null, Axis.RANK))),
          new IndexDefinition(A, List.of(new Field(P, Axis.RANK), new Field(Q, Axis.RANK))));

  private final Graph quiet = new Graph();
  private Graph harassed;
  private GraphOptions options;
  private SplittableRandom random;
  private ConstrainedCommits commits;
  private long nowMillis;
  private long tidiedMillis;

  static LongStream seeds() {
    return Seeds.of(60);
  }

  @AfterEach
  void close() {
    quiet.close();
    harassed.close();
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void itDecidesAsAQuietOneDoesAndItsIndexesAreWhole(long seed) throws IOException {
    random = new SplittableRandom(seed);
    commits = new ConstrainedCommits(random.nextLong());
    options = new GraphOptions(random.nextInt(1000), random.nextInt(100_000));
    harassed = new Graph(options);
    for (int step = 0; step < STEPS; step++) {
      Snapshot before = harassed.pinNewest();
      step();
      for (IndexDefinition index : harassed.builtIndexes(0)) {
        for (Snapshot at : List.of(before, harassed.pinNewest())) {
          if (at.isReadable() && at.indexes().has(index)) {
            new IndexScan(at, index, "seed " + seed + ", step " + step).check();
          }
        }
      }
    }
  }

  private void step() throws IOException {
    int roll = random.nextInt(100);
    if (roll < 2) {
      byte[] checkpoint = Graphs.bytes(harassed.checkpoint(true));
      harassed.close();
      harassed = Graphs.load(checkpoint, options);
    } else if (roll < 5) {
      for (int times = random.nextInt(3); times > 0; times--) {
        tidiedMillis += 1_000_000;
        harassed.tidyIndexes(tidiedMillis);
      }
    } else if (roll < 10) {
      harassed.reclaimMemory();
    } else if (roll < 20) {
      toggle(random.nextInt(CASES.size()));
    } else if (roll < 25) {
      log(commits.plain().asPart(new Stage("s", 0, false)));
      log(commits.plain().asPart(new Stage("s", 1, true)));
    } else {
      commitAndBuild();
    }
  }

  private void commitAndBuild() {
    log(Stream.generate(commits::next).limit(1 + random.nextInt(3)).toArray(Commit[]::new));
    List<IndexDefinition> all = new ArrayList<>(OF_READERS);
    OtherLabels labels = harassed.pinNewest().otherLabelsInUse();
    CASES.forEach(each -> all.addAll(new Rule(each.constraint(), labels).indexes()));
    Horizon.TEST_HOOK.set(() -> {
      if (random.nextInt(100) == 0) {
        throw new AbreastException(ErrorCode.COMPACTED, "harassed");
      }
    });
    try {
      for (int slices = random.nextInt(30); slices > 0; slices--) {
        harassed.buildIndex(all.get(random.nextInt(all.size())));
      }
    } catch (AbreastException lost) {
      assertThat(lost).hasMessageContaining("harassed");
    } finally {
      Horizon.TEST_HOOK.remove();
    }
  }

  private void toggle(int number) {
    String name = "case " + number;
    if (quiet.definitions().constraints().containsKey(name)) {
      send(new ConstraintCommand.Drop(name, false));
      return;
    }
    Constraint constraint = CASES.get(number).constraint();
    send(new ConstraintCommand.Build(constraint));
    commitAndBuild();
    long since = ((Committed) send(new ConstraintCommand.Try(constraint))).revision();
    commitAndBuild();
    ConstraintScan scan = new ConstraintScan(quiet, constraint);
    while (!scan.proceed()) {}
    send(new ConstraintCommand.Add(name, constraint, false, since, scan.offences()));
  }

  private Outcome send(ConstraintCommand command) {
    return log(List.of(command.asCommit(Commit.of())));
  }

  private void log(Commit... entry) {
    log(Stream.of(entry).map(CommitCodec::encode).toList());
  }

  private Outcome log(List<byte[]> entry) {
    nowMillis += 100;
    List<Outcome> outcomes = quiet.apply(nowMillis, entry).outcomes();
    assertThat(harassed.apply(nowMillis, entry).outcomes()).isEqualTo(outcomes);
    assertThat(harassed.head()).isEqualTo(quiet.head());
    return outcomes.getFirst();
  }
}
