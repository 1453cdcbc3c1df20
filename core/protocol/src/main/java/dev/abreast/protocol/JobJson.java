package dev.abreast.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.abreast.model.ErrorCode;
import dev.abreast.model.Job;
import dev.abreast.model.JobStep;
import dev.abreast.model.Limits;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonToken;

/**
 * {@link JobStep}s as a request's {@code jobs} has them, such as {@code
 * [{"check":"j","token":"t","position":3},{"edit":"j","position":4}]}. The log and checkpoints hold
 * the same text, so it is a stored format of feature level 11.
 */
public final class JobJson {
  /** A job's name is shown in commands to run, so it needs no quotes in a shell. */
  private static final Pattern NAME = Pattern.compile("\\w[\\w.-]{0,127}");

  private static final Map<String, Set<String>> FIELDS =
      Map.of(
          "check", Set.of("token", "position"),
          "not_ended", Set.of("since"),
          "put", Set.of("token", "position", "labels", "closes_graph", "state", "emptied"),
          "edit", Set.of("token", "position", "state"),
          "end", Set.of("time"));

  /** Enough to check and to change every job. */
  private static final int MOST_STEPS = 3 * Limits.JOBS;

  private JobJson() {}

  public static byte[] encode(List<? extends JobStep> steps) {
    return JsonOutput.write(out -> write(out, steps));
  }

  /** Throws {@code bad_request} at a fault. */
  public static List<JobStep> decode(byte[] json, int from, int to) {
    return JsonInput.read(JsonInput.REQUESTS, json, from, to - from, JobJson::read);
  }

  /** A job's state for these values, each as its JSON. A null stays, and so removes an entry. */
  public static Map<String, @Nullable String> stateOf(
      Map<String, ? extends @Nullable Object> values) {
    Map<String, @Nullable String> state = new TreeMap<>();
    values.forEach((name, value) -> state.put(name, value == null ? null : textOf(value)));
    return state;
  }

  /** The same without the nulls, for a whole record. */
  public static Map<String, String> wholeStateOf(Map<String, ? extends @Nullable Object> values) {
    Map<String, String> state = new TreeMap<>();
    values.forEach((name, value) -> {
      if (value != null) {
        state.put(name, textOf(value));
      }
    });
    return state;
  }

  private static String textOf(Object value) {
    return new String(ValueJson.encode(value), UTF_8);
  }

  /** Reads back what {@link #stateOf} gave. */
  public static Map<String, @Nullable Object> valuesOf(Job job) {
    Map<String, @Nullable Object> values = new HashMap<>();
    job.state().forEach((name, text) -> values.put(name, ValueJson.decode(text.getBytes(UTF_8))));
    return values;
  }

  static List<JobStep> read(JsonInput in) {
    List<JobStep> steps = in.list(step -> new StepReader().read(step));
    if (steps.size() > MOST_STEPS) {
      throw in.refuse(ErrorCode.TOO_LARGE, "is past the limit of " + MOST_STEPS + " steps");
    }
    return steps;
  }

  static void write(JsonGenerator out, List<? extends JobStep> steps) {
    out.writeStartArray();
    for (JobStep step : steps) {
      out.writeStartObject();
      writeFields(out, step);
      out.writeEndObject();
    }
    out.writeEndArray();
  }

  private static void writeFields(JsonGenerator out, JobStep step) {
    if (step instanceof JobStep.Check check) {
      out.writeStringProperty("check", step.name());
      optional(out, "token", check.token());
      optional(out, "position", check.position());
    } else if (step instanceof JobStep.CheckNotEnded check) {
      out.writeStringProperty("not_ended", step.name());
      optional(out, "since", check.sinceRevision());
    } else if (step instanceof JobStep.Put put) {
      Job job = put.job();
      out.writeStringProperty("put", step.name());
      optional(out, "token", job.token());
      optional(out, "position", job.position());
      optional(out, "labels", job.reservedLabels().isEmpty() ? null : job.reservedLabels());
      optional(out, "closes_graph", job.closesGraph() ? true : null);
      optional(out, "emptied", job.wasEmptied() ? true : null);
      writeState(out, job.state());
    } else if (step instanceof JobStep.Edit edit) {
      out.writeStringProperty("edit", step.name());
      optional(out, "token", edit.token());
      optional(out, "position", edit.position());
      writeState(out, edit.state());
    } else if (step instanceof JobStep.End end) {
      out.writeStringProperty("end", step.name());
      optional(out, "time", end.timeMillis());
    }
  }

  private static void optional(JsonGenerator out, String name, @Nullable Object value) {
    if (value != null) {
      JsonOutput.field(out, name, value);
    }
  }

  private static void writeState(JsonGenerator out, Map<String, ? extends @Nullable String> state) {
    if (!state.isEmpty()) {
      out.writeObjectPropertyStart("state");
      state.keySet().stream()
          .sorted()
          .forEach(name -> ValueJson.write(out.writeName(name), state.get(name)));
      out.writeEndObject();
    }
  }

  /** Reads one step, whose fields may come in any order. */
  private static final class StepReader {
    private final Set<String> given = new HashSet<>();
    private String kind = "";
    private String name = "";
    private @Nullable String token;
    private @Nullable Long position;
    private @Nullable Long since;
    private @Nullable Long timeMillis;
    private List<String> labels = List.of();
    private boolean closesGraph;
    private boolean wasEmptied;
    private Map<String, @Nullable String> state = Map.of();

    JobStep read(JsonInput in) {
      in.beginObject();
      for (String field; (field = in.nextField()) != null; ) {
        if (FIELDS.containsKey(field)) {
          readName(in, field);
        } else {
          in.once(given.add(field));
          readField(in, field);
        }
      }
      Set<String> allowed = FIELDS.get(kind);
      if (allowed == null) {
        throw in.bad("needs one of \"check\", \"not_ended\", \"put\", \"edit\" and \"end\"");
      }
      if (!allowed.containsAll(given)) {
        throw in.bad("may have only these beside \"" + kind + "\": " + new TreeSet<>(allowed));
      }
      if (Job.NO_TOKEN.equals(token) && !kind.equals("check")) {
        throw in.bad("can't give a job an empty token");
      }
      return switch (kind) {
        case "check" -> new JobStep.Check(name, required(in, "token", token), position);
        case "not_ended" -> new JobStep.CheckNotEnded(name, required(in, "since", since));
        case "put" -> new JobStep.Put(job(in));
        case "edit" -> new JobStep.Edit(name, token, position, state);
        default -> new JobStep.End(name, timeMillis);
      };
    }

    private void readName(JsonInput in, String field) {
      if (!kind.isEmpty()) {
        throw in.bad("is a second action; a step has one");
      }
      kind = field;
      name = in.string();
      if (!NAME.matcher(name).matches()) {
        throw in.mustBe("a name of up to 128 letters, digits, underscores, dots and hyphens");
      }
    }

    private void readField(JsonInput in, String field) {
      switch (field) {
        case "token" -> token = in.within(in.string(), Limits.NAME_BYTES);
        case "position" -> position = in.integer();
        case "since" -> since = in.natural();
        case "time" -> timeMillis = in.natural();
        case "labels" -> labels = in.list(JsonInput::name);
        case "closes_graph" -> closesGraph = in.bool();
        case "emptied" -> wasEmptied = in.bool();
        case "state" ->
            state =
                in.<@Nullable String>map(
                    entry -> entry.token() == JsonToken.VALUE_NULL ? null : entry.string());
        default ->
            throw in.unknownField(
                "check, not_ended, put, edit, end, token, position, since, time, labels, closes_graph, emptied and state");
      }
    }

    private Job job(JsonInput in) {
      Map<String, String> whole = new TreeMap<>();
      state.forEach(
          (key, text) -> whole.put(key, required(in, "state." + JsonInput.shown(key), text)));
      return new Job(
          name,
          required(in, "token", token),
          position == null ? 0 : position,
          labels,
          closesGraph,
          whole,
          wasEmptied);
    }

    private static <T> T required(JsonInput in, String field, @Nullable T value) {
      if (value == null) {
        throw in.bad("needs \"" + field + "\"");
      }
      return value;
    }
  }
}
