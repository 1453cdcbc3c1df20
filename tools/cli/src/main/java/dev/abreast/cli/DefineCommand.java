package dev.abreast.cli;

import dev.abreast.cypher.Coverage;
import dev.abreast.cypher.Policies;
import dev.abreast.graph.Definitions;
import dev.abreast.live.terms.Fitness;
import dev.abreast.model.AbreastException;
import dev.abreast.model.Definition;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Limits;
import dev.abreast.model.Member;
import dev.abreast.protocol.DefinitionJson;
import dev.abreast.protocol.Response;
import dev.abreast.protocol.ResponseJson;
import dev.abreast.protocol.ValueJson;
import dev.abreast.server.DefinitionRules;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

@Command(
    name = "define",
    description =
        "Stores named queries, writes and policies, all at one revision. With no file, lists them.",
    footer = {
      "  echo '{\"loads\": {\"label\": \"Load\", \"visible\": \"this.carrier = $$auth.carrier\"},",
      "         \"mine\": {\"query\": \"MATCH (l:Load) RETURN l.id\"}}' > names.json",
      "  abreast define names.json",
      "  abreast define --json > names.json",
      "  abreast define --types names.json > src/names.d.ts",
      "  abreast define --check --upgrade upgrade.json"
    })
final class DefineCommand implements Callable<Integer> {
  static final String PATH = "/v1/definitions";

  @Parameters(
      arity = "0..1",
      paramLabel = "FILE",
      description =
          "A JSON object of definitions by name, in which null removes one. Give - for standard input.")
  private @Nullable Path file;

  @Option(names = "--replace", description = "Also remove every name that the file leaves out.")
  private boolean replace;

  @Option(names = "--force", description = "Remove named queries even if open groups use them.")
  private boolean force;

  @Option(
      names = "--check",
      description =
          "Store nothing. List the cluster's definitions, as any file would leave them, that this release refuses, and how to mend each.")
  private boolean check;

  @Option(
      names = "--upgrade",
      paramLabel = "FILE",
      description =
          "With --check: write an upgrade file for the definitions of a release before 0.10.0, for you to review. If FILE exists, check it as it is.")
  private @Nullable Path upgrade;

  @Option(
      names = "--from",
      paramLabel = "PATH",
      description =
          "List or check the definitions in a node's data folder, a backup or an archive, which stays unchanged.")
  private @Nullable Path source;

  @Option(
      names = "--types",
      description =
          "Store nothing. Print TypeScript for the names, parameters and columns of the file, or else of the stored definitions.")
  private boolean types;

  @Mixin private Until until;
  @Spec private CommandSpec spec;

  @Mixin private Format format;

  @Mixin private ConnectionOptions connection;

  @Override
  public Integer call() throws IOException, InterruptedException {
    requireFittingOptions();
    if (types) {
      System.out.print(TypeScript.of(decode(List.of(file == null ? stored() : read(file)))));
      return Exit.OK;
    }
    if (upgrade != null) {
      return check(UpgradeReview.of(upgrade, decode(List.of(stored())), labelsOfOneVertex()));
    }
    if (check) {
      return check(file == null ? List.of(stored()) : withKept(read(file)));
    }
    if (file == null) {
      if (replace) {
        throw new IllegalArgumentException("--replace needs a file");
      }
      byte[] all = stored();
      format.print(() -> all, () -> table(all));
      return Exit.OK;
    }
    byte[] given = read(file);
    byte[] answer =
        connection.post((replace ? PATH + "/replace" : PATH) + (force ? "?force=true" : ""), given);
    long revision = ((Response.Committed) ResponseJson.decodeBody(answer)).revision();
    format.print(() -> answer, () -> "defined at revision " + revision + "\n");
    new Notices(connection, queriesIn(given)).print();
    return Exit.OK;
  }

  private void requireFittingOptions() {
    if (types && (check || replace)) {
      throw new IllegalArgumentException("--types goes with neither --check nor --replace");
    }
    if (upgrade != null && (!check || file != null || replace)) {
      throw new IllegalArgumentException("--upgrade needs --check, and goes with no other file");
    }
    if (source != null && file != null && !check) {
      throw new IllegalArgumentException("--from only reads, so with a file it needs --check");
    }
    if (until.isGiven() && source == null) {
      throw new IllegalArgumentException("--until needs --from, with an archive");
    }
  }

  /** The definitions of the cluster, or else of the source. */
  private byte[] stored() throws IOException, InterruptedException {
    if (source == null) {
      return connection.get(PATH);
    }
    Definitions saved = until.definitionsIn(source);
    if (upgrade != null && !saved.awaitUpgrade() && !saved.byName().isEmpty()) {
      throw new IllegalArgumentException(
          "the definitions in %s have been upgraded, so no upgrade file applies; change them with 'abreast define'"
              .formatted(source));
    }
    return DefinitionJson.encode(saved.all());
  }

  /** Each first label with the further ones that the schema lists. A source tells of none. */
  private List<Set<String>> labelsOfOneVertex() throws IOException, InterruptedException {
    List<Set<String>> sharing = new ArrayList<>();
    if (source == null) {
      for (JsonNode first :
          JsonMapper.shared().readTree(connection.get("/v1/schema")).path("labels")) {
        Set<String> labels = new HashSet<>(Set.of(first.path("name").asString()));
        first.path("other_labels").forEach(other -> labels.add(other.asString()));
        sharing.add(labels);
      }
    }
    return sharing;
  }

  /** A file, after the stored definitions that it joins. It needs no cluster if none is named. */
  private List<byte[]> withKept(byte[] given) throws IOException, InterruptedException {
    try {
      return replace ? List.of(given) : List.of(stored(), given);
    } catch (AbreastException e) {
      if (source != null
          || spec.commandLine().getParseResult().hasMatchedOption("--url")
          || System.getenv("ABREAST_URL") != null) {
        throw e;
      }
      System.err.println(
          "Checking the file alone, without any stored policy: "
              + Table.plain(e.failure().message()));
      return List.of(given);
    }
  }

  /** What these files leave, one after another. */
  private static Map<String, Definition> decode(List<byte[]> files) {
    Map<String, Definition> all = new LinkedHashMap<>();
    for (byte[] json : files) {
      DefinitionJson.decode(json, 0, json.length)
          .forEach((name, definition) -> all.compute(name, (_, _) -> definition));
    }
    return all;
  }

  private int check(List<byte[]> files) {
    Map<String, Definition> all = decode(files);
    Map<String, List<String>> faults = faultsOf(all);
    if (file != null && faults.isEmpty()) {
      var _ = DefinitionRules.checked(files.getLast());
      DefinitionRules.requireInOrder(all);
      requireRoomFor(all);
    }
    if (file == null && !Coverage.uncovered(all).isEmpty()) {
      System.err.println(
          "If a release before 0.10.0 stored these, add --upgrade FILE to write an upgrade file.");
    }
    return report("", faults);
  }

  private int check(UpgradeReview review) {
    requireRoomFor(review.outcome());
    Map<String, List<String>> faults = faultsOf(review.outcome());
    review
        .lapses()
        .forEach((name, why) -> faults.computeIfAbsent(name, _ -> new ArrayList<>()).addFirst(why));
    return report(review.summary(), faults);
  }

  private static Map<String, List<String>> faultsOf(Map<String, Definition> all) {
    Policies policies = Fitness.soundPolicies(all.values());
    Map<String, List<String>> faults = new LinkedHashMap<>();
    all.forEach((name, definition) ->
        faults.put(name, new ArrayList<>(Fitness.faults(definition, policies))));
    faults.values().removeIf(List::isEmpty);
    return faults;
  }

  private static void requireRoomFor(Map<String, Definition> all) {
    if (DefinitionJson.encode(all).length > Limits.DEFINITION_BYTES) {
      throw new AbreastException(
          ErrorCode.TOO_LARGE,
          "all definitions together would pass the limit of %d bytes"
              .formatted(Limits.DEFINITION_BYTES));
    }
  }

  private int report(String preface, Map<String, List<String>> faults) {
    var text = new StringBuilder(faults.isEmpty() ? "no definition is refused to consoles\n" : "");
    faults.forEach((name, own) ->
        own.forEach(
            each -> text.append(Table.plain(name)).append(": ").append(each).append("\n\n")));
    format.print(() -> ValueJson.encode(faults), () -> preface + text);
    return faults.isEmpty() ? Exit.OK : Exit.REFUSED;
  }

  private static Map<String, Member> queriesIn(byte[] json) {
    Map<String, Member> queries = new LinkedHashMap<>();
    DefinitionJson.decode(json, 0, json.length)
        .forEach((name, definition) -> {
          switch (definition) {
            case Definition.Query query -> queries.put(name, query.member());
            case Definition.Write write ->
                queries.putAll(Notices.queriesIn(write.commit(), name + "."));
            case null, default -> {}
          }
        });
    return queries;
  }

  private static byte[] read(Path file) throws IOException {
    try (InputStream in = file.toString().equals("-") ? System.in : Files.newInputStream(file)) {
      byte[] json = in.readNBytes(Limits.DEFINITION_BYTES + 1);
      DefinitionRules.requireWithinLimit(json);
      return json;
    }
  }

  private static String table(byte[] json) {
    Table table = new Table(List.of("name", "kind", "consoles"));
    DefinitionJson.decode(json, 0, json.length)
        .forEach((name, definition) -> {
          if (definition instanceof Definition.Policy policy) {
            table.add(name, "policy for " + policy.subject(), "");
          } else if (definition != null) {
            table.add(
                name,
                definition instanceof Definition.Query ? "query" : "write",
                definition.allowsConsoles() ? "yes" : "no");
          }
        });
    return table.toString();
  }
}
