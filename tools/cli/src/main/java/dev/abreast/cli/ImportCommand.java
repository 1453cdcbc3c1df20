package dev.abreast.cli;

import dev.abreast.client.Client;
import dev.abreast.replication.raft.Founding;
import dev.abreast.replication.storage.DataFolder;
import dev.abreast.transfer.FileList;
import dev.abreast.transfer.FirstLook;
import dev.abreast.transfer.IdType;
import dev.abreast.transfer.Import;
import dev.abreast.transfer.OfflineImport;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "import",
    description = {
      "Loads CSV files of vertices and edges, and JSON Lines of commits.",
      "Every file is checked before anything is loaded. After an interruption, run it again."
    },
    footer = {
      "  abreast import --nodes Truck=trucks.csv --nodes Load=loads.csv --edges ON=on.csv",
      "  abreast import --nodes Truck=trucks.csv --nodes Load=loads.csv --foreign-key Load.truck_id=ON:Truck",
      "  abreast import graph.jsonl.gz",
      "  abreast import graph.jsonl.gz --data data/voter-1 && abreast cluster --dir data"
    })
final class ImportCommand implements Callable<Integer> {
  private static final Pattern FOREIGN_KEY = Pattern.compile("([^.]+)\\.(.+)=([^:]+):(.+)");

  @Option(
      names = "--nodes",
      paramLabel = "LABEL=FILE",
      description =
          "CSV of vertices, with a column called id or NAME:ID. FILE may be several, as in header.csv,part-.*")
  private List<String> vertices = List.of();

  @Option(
      names = {"--edges", "--relationships"},
      paramLabel = "TYPE=FILE",
      description = "CSV of edges, with columns such as :START_ID(Load) and :END_ID(Truck).")
  private List<String> edges = List.of();

  @Option(
      names = "--foreign-key",
      paramLabel = "LABEL.COLUMN=TYPE:LABEL",
      description = "Make edges of a column in a file of vertices, as in Load.truck_id=ON:Truck.")
  private List<String> foreignKeys = List.of();

  @Option(
      names = "--header",
      paramLabel = "FILE=NAME,...",
      description = "The columns of a file that doesn't start with them.")
  private List<String> headers = List.of();

  @Parameters(paramLabel = "FILE.jsonl", description = "A commit on each line.")
  private List<Path> commits = List.of();

  @Option(
      names = "--id-type",
      paramLabel = "[LABEL=]TYPE",
      description =
          "How CSV ids are read: integer, string, or auto (17 as an integer, 007 and A7 as strings).")
  private List<String> idTypes = List.of();

  /**
   * Loads the rest of a file with broken references; there is no figure for that. It is off since
   * it drops edges, where the usual cause is a missing file. Turn it on once those ends are known
   * not to exist. See journal/switches.md.
   */
  @Option(
      names = {"--skip-dangling-edges", "--skip-bad-relationships"},
      description = "Leave out an edge to a vertex that doesn't exist, and load the rest.")
  private boolean skipDanglingEdges;

  /**
   * Keeps the first of several rows with one id; there is no figure for that. It is off since it
   * drops the later rows' values. Turn it on where those are stale copies. See journal/switches.md.
   */
  @Option(
      names = "--skip-duplicate-nodes",
      description = "Load only the first row with each id, and don't merge the others into it.")
  private boolean skipDuplicateVertices;

  /**
   * Saves the key of each repeated edge, which then takes 11 bytes in place of 65. It is off since
   * a file of payments would lose every repeat. Turn it on where a repeated row means the same
   * relation. See journal/import-and-export.md, "Parallel edges".
   */
  @Option(
      names = "--merge-parallel-edges",
      description =
          "Make one edge of rows that have the same ends and type, and no key or the same one.")
  private boolean mergeParallelEdges;

  /**
   * Lets a corrected file replace the values of its edges, and saves the guards that look for them.
   * It is off since a second file of payments would overwrite the first. Turn it on to load
   * corrections. See journal/bugs/later-import-merges-edges.md.
   */
  @Option(
      names = "--overwrite-edges",
      description = "Take a row with no key for the edge that the graph has between its ends.")
  private boolean overwriteEdges;

  /**
   * Loads a second file of payments beside the first. It is off since a file that is loaded again
   * would double its edges, and each gets a key, which takes about 60 bytes. Turn it on for rows
   * that are all new. See journal/bugs/later-import-merges-edges.md.
   */
  @Option(names = "--add-edges", description = "Make a further edge of each row with no key.")
  private boolean addEdges;

  @Mixin private DialectOptions dialect;

  @Option(
      names = "--dry-run",
      description = "Check the files and say what they hold, but load nothing.")
  private boolean dryRun;

  @Option(
      names = "--data",
      paramLabel = "DIR",
      description =
          "Make this empty folder the first voter's of a new cluster, which is far faster than --url.")
  private @Nullable Path data;

  @Option(
      names = "--constraint",
      paramLabel = "STATEMENT",
      description = "With --data: a CREATE CONSTRAINT that the new graph must keep.")
  private List<String> constraints = List.of();

  @Mixin private ConnectionOptions connection;
  @Spec private CommandSpec spec;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (vertices.isEmpty() && edges.isEmpty() && commits.isEmpty()) {
      throw new IllegalArgumentException("name a file; see 'abreast import --help'");
    }
    if (addEdges && overwriteEdges) {
      throw new IllegalArgumentException("--add-edges and --overwrite-edges can't both be given");
    }
    requireOneTarget();
    long startNanos = System.nanoTime();
    Import.Input input = input();
    if (dryRun) {
      check(input).requireWhole();
      return Exit.OK;
    }
    if (data != null) {
      loadInto(data, input, startNanos);
      return Exit.OK;
    }
    try (Client client = connection.client()) {
      FirstLook look = FirstLook.at(client);
      Import job = check(input);
      job.load(
          client,
          look,
          connection,
          keyless(),
          System.err::println,
          revision -> {
            System.out.printf(
                "Loaded %,d changes in %.1f s, up to revision %d%n",
                job.changes(), (System.nanoTime() - startNanos) / 1e9, revision);
            Exit.requireWritten();
          });
      job.requireWhole();
    }
    return Exit.OK;
  }

  private void requireOneTarget() {
    if (data == null && !constraints.isEmpty()) {
      throw new IllegalArgumentException(
          "--constraint goes with --data; give a running cluster its constraints with 'abreast commit'");
    }
    for (String option : List.of("--url", "--add-edges", "--overwrite-edges")) {
      if (data != null && spec.commandLine().getParseResult().hasMatchedOption(option)) {
        throw new IllegalArgumentException(
            "--data starts a new cluster from nothing, so it can't go with " + option);
      }
    }
  }

  private void loadInto(Path path, Import.Input input, long startNanos) throws IOException {
    Consumer<String> report = System.err::println;
    boolean wasCutShort = DataFolder.isRestoring(path);
    try (DataFolder folder = DataFolder.openForRestore(ClusterFiles.requireNodeFolder(path));
        Closeable _ = folder::returnToOwner;
        var job = new OfflineImport(path, report)) {
      OfflineImport.Result graph;
      try {
        graph = job.build(input, constraints, System.out::println);
      } catch (IOException | RuntimeException e) {
        // Nothing is in the folder yet, so it is free for any use.
        if (!wasCutShort) {
          folder.endRestore();
        }
        throw e;
      }
      Founding.found(folder, graph.checkpoint()::writeTo);
      folder.endRestore();
      System.out.printf(
          "Loaded %,d vertices and %,d edges in %.1f s. %s now starts a new cluster.%nStart a voter on it, and every other node on an empty folder.%n",
          graph.vertices(), graph.edges(), (System.nanoTime() - startNanos) / 1e9, path);
      job.requireWhole();
    }
  }

  private Import.Keyless keyless() {
    if (addEdges) {
      return Import.Keyless.ADD;
    }
    return overwriteEdges ? Import.Keyless.OVERWRITE : Import.Keyless.REFUSE;
  }

  private static Import check(Import.Input input) throws IOException {
    System.err.println("Checking the files");
    Import job = new Import(input);
    job.describe().forEach(System.out::println);
    return job;
  }

  private Import.Input input() throws IOException {
    Map<String, IdType> byLabel = new HashMap<>();
    idTypes.forEach(text -> byLabel.put(name(text), idType(value(text))));
    var rules =
        new Import.Rules(
            byLabel.getOrDefault("", IdType.AUTO),
            byLabel,
            skipDuplicateVertices,
            mergeParallelEdges,
            skipDanglingEdges);
    for (String header : headers) {
      if (Stream.concat(vertices.stream(), edges.stream())
          .noneMatch(table -> value(table).equals(name(header)))) {
        throw new IllegalArgumentException(
            "--header is FILE=NAME,..., with FILE as --nodes or --edges has it, not " + header);
      }
    }
    return new Import.Input(
        tables(vertices),
        tables(edges),
        foreignKeys.stream().map(ImportCommand::foreignKey).toList(),
        commits,
        dialect.get(),
        rules);
  }

  private List<Import.Csv> tables(List<String> options) throws IOException {
    List<Import.Csv> tables = new ArrayList<>();
    for (String option : options) {
      List<String> header =
          headers.stream()
              .filter(text -> name(text).equals(value(option)))
              .flatMap(text -> Stream.of(value(text).split(",", -1)))
              .toList();
      tables.add(new Import.Csv(name(option), FileList.expand(value(option)), header));
    }
    return tables;
  }

  private static Import.ForeignKey foreignKey(String text) {
    Matcher parts = FOREIGN_KEY.matcher(text);
    if (!parts.matches()) {
      throw new IllegalArgumentException(
          "--foreign-key is written as in Load.truck_id=ON:Truck, not " + text);
    }
    return new Import.ForeignKey(
        parts.group(1), List.of(parts.group(2).split(",")), parts.group(3), parts.group(4));
  }

  private static IdType idType(String text) {
    return switch (text.toLowerCase(Locale.ROOT)) {
      case "auto" -> IdType.AUTO;
      case "integer" -> IdType.INTEGER;
      case "string" -> IdType.STRING;
      default ->
          throw new IllegalArgumentException("--id-type is integer, string or auto, not " + text);
    };
  }

  /** What stands before an equals sign, or nothing. */
  private static String name(String option) {
    return option.substring(0, Math.max(0, option.indexOf('=')));
  }

  private static String value(String option) {
    return option.substring(option.indexOf('=') + 1);
  }
}
