package dev.abreast.server.upgrade;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.abreast.cypher.Coverage;
import dev.abreast.graph.CommitCodec;
import dev.abreast.graph.CommitFormat;
import dev.abreast.graph.Definitions;
import dev.abreast.graph.FeatureLevel;
import dev.abreast.graph.Graph;
import dev.abreast.graph.OutcomeCodec;
import dev.abreast.model.AbreastException;
import dev.abreast.model.Committed;
import dev.abreast.model.Definition;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import dev.abreast.model.Outcome;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Commits a node's upgrade file once the level has risen. The commit names the definitions that it
 * was made from, so of all the nodes and attempts only one can apply. The leader goes first, and
 * the others step in if it seems to have no file.
 */
public final class Upgrader {
  /** How often to call {@link #tend}. */
  public static final long TIMER_MILLIS = 100;

  /** How many of those calls a node leaves to the leader, and waits after a refusal. */
  static final int PATIENCE = 50;

  private static final Logger LOG = LoggerFactory.getLogger(Upgrader.class);

  private final @Nullable UpgradeFile file;
  private final Supplier<CompletableFuture<Graph>> latest;
  private final BiConsumer<byte[], Consumer<Outcome>> log;

  /** The definitions that the node's log last spoke of. Like the next two, it is the timer's. */
  private @Nullable Definitions reported;

  private int callsWaited;
  private boolean wasRefused;

  /** {@code latest} gives a graph with every commit so far, on a thread that has time to check. */
  public Upgrader(
      @Nullable UpgradeFile file,
      Supplier<CompletableFuture<Graph>> latest,
      BiConsumer<byte[], Consumer<Outcome>> log) {
    this.file = file;
    this.latest = latest;
    this.log = log;
  }

  /** For one thread that may wait, and a graph that is known to be the cluster's. */
  public void tend(Graph graph, boolean leads) {
    Definitions stored = graph.storedDefinitions();
    report(stored, graph);
    if (!isDue(stored)
        || !graph.level().marksDefinitions()
        || ((!leads || wasRefused) && ++callsWaited < PATIENCE)) {
      return;
    }
    callsWaited = 0;
    try {
      wasRefused = !commit().join();
    } catch (CompletionException e) {
      LOG.info("The upgrade file will be sent again: {}", e.getMessage());
    }
  }

  private boolean isDue(Definitions stored) {
    return file != null && stored.awaitUpgrade() && file.isFor(stored.all());
  }

  /**
   * Commits the file if it is due. Any thread may call, and must do so before it changes a
   * definition, since the first change at the new level ends the effect of every file.
   *
   * @return false if the log refuses it, for its level or its size. It fails if that is not known
   */
  public CompletableFuture<Boolean> commit() {
    return file == null ? completedFuture(true) : latest.get().thenCompose(this::commit);
  }

  private CompletableFuture<Boolean> commit(Graph graph) {
    Definitions stored = graph.storedDefinitions();
    if (file == null || !isDue(stored)) {
      return completedFuture(true);
    }
    Map<String, Definition> changes = file.changesTo(stored.all());
    byte[] commit = CommitCodec.defining(new TreeMap<>(changes), false);
    FeatureLevel level =
        changes.values().stream().anyMatch(Definition::writesAll)
            ? FeatureLevel.THIRTEEN
            : FeatureLevel.ELEVEN;
    var outcome = new CompletableFuture<Outcome>();
    log.accept(CommitFormat.whileDefinedAt(commit, stored.revision(), level), outcome::complete);
    return outcome.thenCompose(this::conclude);
  }

  private CompletableFuture<Boolean> conclude(Outcome outcome) {
    if (Definitions.isOutdated(outcome)) {
      return commit();
    }
    if (outcome instanceof Committed committed) {
      LOG.info("Committed the upgrade file at revision {}.", committed.revision());
    } else if (outcome instanceof Failure failure && !OutcomeCodec.isLevelTooLow(outcome)) {
      if (failure.code() != ErrorCode.TOO_LARGE) {
        throw new AbreastException(failure);
      }
      LOG.error("Cannot commit the upgrade file: {}", failure.message());
    }
    return completedFuture(outcome instanceof Committed);
  }

  /** Speaks of each set of definitions that awaits the upgrade, and once of the first after it. */
  private void report(Definitions stored, Graph graph) {
    Definitions before = reported;
    if (before != null
        && (before.revision() == stored.revision()
            || !(before.awaitUpgrade() || stored.awaitUpgrade()))) {
      return;
    }
    reported = stored;
    if (file != null && stored.awaitUpgrade()) {
      file.lapsesIn(stored.all())
          .forEach((name, why) -> LOG.warn("The upgrade file skips \"{}\": {}.", name, why));
    } else if (file != null && before != null) {
      var differing = file.changesTo(before.all());
      differing.entrySet().removeIf(each -> each.getValue().equals(stored.find(each.getKey())));
      if (!differing.isEmpty()) {
        LOG.warn(
            "The cluster has stored {} otherwise than this node's upgrade file, which no longer applies.",
            differing.keySet());
      }
    } else if (file != null && stored.revision() > 0) {
      LOG.info("The cluster's definitions need no upgrade, so --upgrade has no effect.");
    }
    List<String> forbidden = List.copyOf(Coverage.uncovered(graph.definitions().all()).keySet());
    if (!forbidden.isEmpty()) {
      LOG.warn(
          "Consoles get forbidden for {}, which name labels or types that have no policy. See 'abreast define --check'.",
          forbidden);
    }
  }
}
