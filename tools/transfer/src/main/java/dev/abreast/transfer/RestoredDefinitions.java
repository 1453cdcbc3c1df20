package dev.abreast.transfer;

import dev.abreast.client.Client;
import dev.abreast.cypher.ConstraintStatement;
import dev.abreast.graph.Definitions;
import dev.abreast.graph.OutcomeCodec;
import dev.abreast.model.AbreastException;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.Constraint;
import dev.abreast.model.Definition;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import dev.abreast.model.Member;
import dev.abreast.protocol.DefinitionJson;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Gives a cluster the policies, constraints, and named queries and writes of a backup. */
final class RestoredDefinitions {
  private static final String DEFINITIONS = "/v1/definitions";

  /** The refusals that a definition gets for what it says, and would get again. */
  private static final Set<ErrorCode> FAULTS =
      Set.of(
          ErrorCode.BAD_REQUEST, ErrorCode.BAD_QUERY, ErrorCode.UNSUPPORTED, ErrorCode.TOO_LARGE);

  private final Definitions saved;
  private final Client client;
  private final Http http;
  private final Consumer<String> report;
  private final Map<String, Definition> missingPolicies = new LinkedHashMap<>();
  private final Map<String, Definition> missingNames = new LinkedHashMap<>();

  /** What the cluster has for consoles, and the backup lacks. */
  private final List<String> foreign = new ArrayList<>();

  /** Throws if the token can't store them, or if the cluster defines one of them otherwise. */
  RestoredDefinitions(Definitions saved, Client client, Http http, Consumer<String> report)
      throws IOException, InterruptedException {
    this.saved = saved;
    this.client = client;
    this.http = http;
    this.report = report;
    byte[] json = presentDefinitions();
    Map<String, @Nullable Definition> all = DefinitionJson.decode(json, 0, json.length);
    all.forEach((name, present) -> {
      if (present != null
          && saved.find(name) == null
          && (present.allowsConsoles() || present instanceof Definition.Policy)) {
        foreign.add(name);
      }
    });
    saved
        .all()
        .forEach((name, wanted) -> {
          Definition present = all.get(name);
          if (present == null) {
            (wanted instanceof Definition.Policy ? missingPolicies : missingNames)
                .put(name, wanted);
          } else if (!Arrays.equals(encode(name, present), encode(name, wanted))) {
            throw new IllegalArgumentException(
                "the cluster defines %s otherwise than the backup does; remove it with 'abreast define', and run this again"
                    .formatted(TextFile.shown(name)));
          }
        });
  }

  /** Throws if the cluster's own definitions could show consoles what the backup's did not. */
  void requireNoForeign() {
    if (!foreign.isEmpty()) {
      throw new IllegalArgumentException(
          "the cluster has %,d policies or names for consoles that the backup lacks, such as %s; remove them with 'abreast define', and run this again"
              .formatted(foreign.size(), TextFile.shown(foreign.getFirst())));
    }
  }

  /** Stores all policies, or else stores none and returns what is wrong. */
  @Nullable String storePolicies() throws IOException, InterruptedException {
    return missingPolicies.isEmpty() ? null : define(DefinitionJson.encode(missingPolicies));
  }

  /**
   * Tries every constraint, and then throws if any was refused. A condition that the data break is
   * left out instead, since an earlier release may have stored its offenders.
   */
  void storeConstraints(Omissions omissions) {
    List<Failure> refusals = new ArrayList<>();
    saved
        .constraints()
        .forEach((name, constraint) -> {
          String statement = new ConstraintStatement(name, constraint, true).text();
          Failure refusal = create(statement, name);
          if (refusal != null
              && refusal.code() == ErrorCode.BAD_VALUE
              && constraint.demand() instanceof Constraint.Check) {
            omissions.add(
                "constraint " + TextFile.shown(name),
                refusal.message() + ". Mend those, and then run: " + statement);
          } else if (refusal != null) {
            refusals.add(refusal);
          }
        });
    if (!refusals.isEmpty()) {
      throw new AbreastException(
          refusals.getFirst().code(),
          "%s. The data is loaded, but %,d of the backup's constraints are missing. Remove the cause, and run the same command again"
              .formatted(
                  String.join("; ", refusals.stream().map(Failure::message).distinct().toList()),
                  refusals.size()));
    }
  }

  /** Stores the named queries and writes, apart from those that the cluster finds faulty. */
  void storeNames(Omissions omissions) throws IOException, InterruptedException {
    if (missingNames.isEmpty() || define(DefinitionJson.encode(missingNames)) == null) {
      return;
    }
    // This release may refuse a definition that an older one took.
    for (var entry : missingNames.entrySet()) {
      String fault = define(encode(entry.getKey(), entry.getValue()));
      if (fault != null) {
        omissions.add("definition " + TextFile.shown(entry.getKey()), fault);
      }
    }
  }

  /** Returns the statement's final refusal, or null. */
  private @Nullable Failure create(String statement, String name) {
    while (true) {
      try {
        var _ = client.commit(Commit.of(new Change.Cypher(new Member(statement)))).join();
        return null;
      } catch (CompletionException e) {
        Failure failure = AbreastException.find(e).orElseThrow(() -> e);
        if (!failure.code().isTransient()) {
          return failure;
        } else if (failure.code() != ErrorCode.UNKNOWN_OUTCOME) {
          throw Loader.interruption(failure);
        }
        report.accept("Still checking the constraint " + TextFile.shown(name));
      }
    }
  }

  private byte[] presentDefinitions() throws IOException, InterruptedException {
    try {
      return http.get(DEFINITIONS);
    } catch (AbreastException e) {
      if (e.code() != ErrorCode.FORBIDDEN) {
        throw e;
      }
      if (saved.byName().isEmpty() && saved.constraints().isEmpty()) {
        return DefinitionJson.encode(Map.of());
      }
      throw new AbreastException(
          e.code(), "the backup holds definitions or constraints, so it needs an admin token");
    }
  }

  /** Stores definitions, or returns what is wrong with them. */
  private @Nullable String define(byte[] json) throws IOException, InterruptedException {
    try {
      var _ = http.post(DEFINITIONS + "/restore", json);
      return null;
    } catch (AbreastException e) {
      if (FAULTS.contains(e.code())
          && !e.failure().message().equals(OutcomeCodec.LEVEL_TOO_LOW.message())) {
        return e.failure().message();
      }
      throw e;
    }
  }

  private static byte[] encode(String name, Definition definition) {
    return DefinitionJson.encode(Map.of(name, definition));
  }
}
