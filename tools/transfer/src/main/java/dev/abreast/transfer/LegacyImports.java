package dev.abreast.transfer;

import static java.util.Objects.requireNonNull;

import dev.abreast.client.Client;
import dev.abreast.model.AbreastException;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import dev.abreast.model.Guard;
import dev.abreast.model.HalfLoaded;
import dev.abreast.model.Job;
import dev.abreast.model.JobStep;
import dev.abreast.model.VertexId;
import dev.abreast.protocol.RequestJson;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Turns into jobs the vertices in which releases before 0.10.0 kept a load's place. There are three
 * kinds: a bookmark, which counts batches; the {@linkplain HalfLoaded#MARK mark}, with a property
 * for each load that closes the graph; and a receipt, which shows that a line with its own {@code
 * writer} has applied, until the next commit counts it.
 */
final class LegacyImports {
  static final String LABEL = HalfLoaded.MARK.label();

  private static final String RECEIPT = "line ";
  private static final Pattern ID = Pattern.compile("[\\w-]{1,64}");

  /** The properties of each such vertex, by its id. */
  private final SortedMap<String, Map<String, @Nullable Object>> vertices = new TreeMap<>();

  private LegacyImports(Client client) {
    String query =
        "MATCH (b:%s) WHERE labels(b)[0] = '%<s' RETURN b.id, properties(b)".formatted(LABEL);
    for (var row : Loader.rows(client, query, Map.of())) {
      if (row.getFirst() instanceof String id && row.getLast() instanceof Map<?, ?> stored) {
        Map<String, @Nullable Object> properties = new HashMap<>();
        stored.forEach((name, value) -> properties.put(String.valueOf(name), value));
        properties.remove("id");
        if (isMark(id) || id.startsWith(RECEIPT) || isBookmark(id, properties)) {
          vertices.put(id, properties);
        }
      }
    }
  }

  private static boolean isMark(String id) {
    return id.equals(HalfLoaded.MARK.id());
  }

  private static boolean isBookmark(String id, Map<String, ?> properties) {
    return !isMark(id) && ID.matcher(id).matches() && properties.get("batches") instanceof Long;
  }

  /** The records that the vertices stand for. Equal vertices give equal records. */
  static List<LoadRecord> read(Client client) {
    return new LegacyImports(client).records();
  }

  /** The id of the receipt that a line with its own key would have left. */
  static String receiptOf(Commit line) {
    return RECEIPT + UUID.nameUUIDFromBytes(RequestJson.encodeCommit(line));
  }

  /**
   * Replaces the vertices by jobs, in one commit. It first waits for their imports to end or to
   * stand still, since one that is alive loses its place by this.
   */
  static void adoptAll(Client client, Consumer<String> report) throws InterruptedException {
    while (true) {
      LegacyImports found = new LegacyImports(client);
      if (found.vertices.isEmpty()) {
        return;
      }
      report.accept("Waiting to see whether an import of an earlier release is still running");
      while (!found.vertices.isEmpty()
          && !Standstill.of(() -> new LegacyImports(client).vertices, found.vertices)) {
        found = new LegacyImports(client);
      }
      try {
        client.commit(found.adoption(JobRecords.readAll(client))).join();
      } catch (CompletionException e) {
        Failure failure = AbreastException.find(e).orElseThrow(() -> e);
        if (failure.code() != ErrorCode.GUARD_FAILED) {
          throw Loader.interruption(failure);
        }
      }
    }
  }

  private Commit adoption(List<Job> jobs) {
    List<Guard> guards = new ArrayList<>();
    List<Change> deletes = new ArrayList<>();
    vertices.forEach((id, properties) -> {
      Map<String, @Nullable Object> unchanged = new HashMap<>(properties);
      List.of("part", "finished", "run").forEach(name -> unchanged.putIfAbsent(name, null));
      guards.add(new Guard.Exists(new VertexId(LABEL, id), unchanged));
      deletes.add(new Change.Delete(new VertexId(LABEL, id)));
    });
    List<JobStep> steps = new ArrayList<>();
    jobs.stream()
        .filter(job -> job.reservedLabels().contains(LABEL))
        .forEach(job -> steps.add(new JobStep.Check(job.name(), job.token())));
    for (LoadRecord record : records()) {
      boolean closes =
          record.job().closesGraph()
              || jobs.stream()
                  .anyMatch(job -> job.name().equals(record.name()) && job.closesGraph());
      steps.add(record.at(Job.newToken(), record.batches()).closingGraph(closes).put());
    }
    return new Commit(guards, deletes).withJobSteps(steps);
  }

  private List<LoadRecord> records() {
    List<String> receipts =
        vertices.keySet().stream().filter(id -> id.startsWith(RECEIPT)).toList();
    SortedMap<String, LoadRecord> records = new TreeMap<>();
    vertices.forEach((id, properties) -> {
      if (isBookmark(id, properties)) {
        records.put(id, ofBookmark(id, properties, receipts));
      }
    });
    if (!receipts.isEmpty()
        && records.values().stream().allMatch(each -> each.isRepeatable() || each.wasRefused())) {
      // Its line has deleted the bookmark, so nothing shows which input came before.
      Map<String, Object> state =
          Map.of(
              LoadRecord.FILES, List.of("an unknown file"), LoadRecord.REACH, List.of(Reach.ANY));
      records.put("unknown", recordOf("unknown", 1, state));
    }
    Map<String, @Nullable Object> notes = vertices.get(HalfLoaded.MARK.id().toString());
    if (notes != null) {
      Map<String, ? extends @Nullable Object> loads =
          notes.isEmpty() ? Map.of("unnamed", "") : notes;
      loads.forEach((load, note) -> {
        String id = ID.matcher(load).matches() ? load : LoadRecord.idOf(load);
        LoadRecord record =
            records.getOrDefault(id, recordOf(id, 0, Map.of(LoadRecord.OVERTAKEN, true)));
        records.put(
            id, record.with(Map.of(LoadRecord.NOTE, String.valueOf(note))).closingGraph(true));
      });
    }
    return List.copyOf(records.values());
  }

  /** A record's state has the names of the bookmark's properties. */
  private static LoadRecord ofBookmark(
      String id, Map<String, ? extends @Nullable Object> properties, List<String> receipts) {
    Map<String, @Nullable Object> state = new HashMap<>(properties);
    state
        .keySet()
        .retainAll(
            List.of(
                LoadRecord.FILES,
                LoadRecord.REFUSED_LINE,
                LoadRecord.PART,
                LoadRecord.PATHS,
                LoadRecord.REACH,
                LoadRecord.FINISHED,
                LoadRecord.OVERTAKEN));
    state.putIfAbsent(LoadRecord.REACH, List.of(Reach.ANY));
    state.put(LoadRecord.INPUT, properties.get(LoadRecord.FILES));
    state.put(LoadRecord.RECEIPTS, receipts.isEmpty() ? null : receipts);
    LoadRecord record = recordOf(id, (Long) requireNonNull(properties.get("batches")), state);
    // Release 0.3.0 had no token.
    return properties.containsKey("run") || record.wasRefused()
        ? record
        : record.with(Map.of(LoadRecord.OLD_COUNT, true));
  }

  private static LoadRecord recordOf(
      String id, long batches, Map<String, ? extends @Nullable Object> state) {
    return LoadRecord.of(id, state).at(Job.NO_TOKEN, batches);
  }
}
