package dev.abreast.protocol;

import static java.util.stream.Collectors.toMap;

import dev.abreast.model.AbreastException;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Freshness;
import dev.abreast.model.Guard;
import dev.abreast.model.JobStep;
import dev.abreast.model.Limits;
import dev.abreast.model.Member;
import dev.abreast.model.RetryKey;
import dev.abreast.model.Stage;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads one request, strictly. A field means the same under every op, so fields are read in the
 * order written, and only then checked against the op, which may come last.
 */
final class RequestReader {
  private static final List<String> ENVELOPE = List.of("op", "id", "cluster");
  private static final String OPS =
      "commit, query, subscribe, sync, modify, unsubscribe, changes, explain, leave and auth";
  private static final Map<String, List<String>> FIELDS =
      Map.of(
          "commit",
              List.of(
                  "do",
                  "name",
                  "params",
                  "if",
                  "writer",
                  "seq",
                  "follows",
                  "deadline",
                  "first",
                  "stage",
                  "jobs",
                  "for"),
          "query", List.of("members", "min", "at", "wait_ms", "as", "page"),
          "subscribe",
              List.of("members", "min", "after", "mark", "fingerprint", "wait_ms", "every_ms"),
          "sync", List.of("min"),
          "modify", List.of("set", "drop", "skipped"),
          "unsubscribe", List.of(),
          "changes", List.of("after", "mark", "parts"),
          "explain", List.of("members", "as"),
          "leave", List.of(),
          "auth", List.of("token"));

  /** Every field. A set of them is a long, with a bit for each one's index. */
  private static final List<String> NAMES =
      Stream.concat(ENVELOPE.stream(), FIELDS.values().stream().flatMap(List::stream).sorted())
          .distinct()
          .toList();

  private static final Map<String, Long> BITS =
      NAMES.stream().collect(toMap(name -> name, name -> 1L << NAMES.indexOf(name)));

  private static final Map<String, Long> ALLOWED =
      FIELDS.entrySet().stream()
          .collect(toMap(Map.Entry::getKey, op -> bitsOf(ENVELOPE) | bitsOf(op.getValue())));

  private long given;
  private final boolean isBody;
  private final Consumer<Change> changeSink;
  private @Nullable String op;
  private long id = Protocol.NO_ID;
  private @Nullable String cluster;
  private List<Guard> guards = List.of();
  private final List<Change> changes = new ArrayList<>(0);
  private @Nullable String writer;
  private long seq;
  private @Nullable String namedWrite;
  private Map<String, @Nullable Object> writeParams = Map.of();
  private @Nullable Stage stage;
  private List<JobStep> jobSteps = List.of();
  private String user = "";
  private long follows = RetryKey.UNORDERED;
  private long deadlineMillis = Commit.NO_DEADLINE;
  private Map<String, Member> members = Map.of();
  private @Nullable Map<String, @Nullable Object> as;
  private Request.@Nullable Page page;
  private List<String> drop = List.of();
  private List<Member> skipped = List.of();
  private long min = Protocol.NONE;
  private long at = Protocol.NONE;
  private long after = Protocol.NONE;
  private long mark = Protocol.NONE;
  private long waitMillis = Freshness.DEFAULT_WAIT_MILLIS;
  private long everyMillis;
  private boolean inParts;
  private boolean isFirst;
  private @Nullable String fingerprint;
  private String token = "";

  /**
   * {@code bodyOp} is the op of an HTTP body, which names none itself; null for a message. A
   * commit's changes go to {@code changeSink} if there is one, and otherwise into the commit.
   */
  RequestReader(@Nullable String bodyOp, @Nullable Consumer<Change> changeSink) {
    this.changeSink = changeSink == null ? changes::add : changeSink;
    op = bodyOp;
    isBody = bodyOp != null;
  }

  /** The cluster that the request names, if any. */
  @Nullable String cluster() {
    return cluster;
  }

  Request read(JsonInput in) {
    in.beginObject();
    for (String name; (name = in.nextField()) != null; ) {
      long bit = bitOf(name);
      in.once((given & bit) == 0);
      given |= bit;
      readField(in, name);
    }
    if (op == null) {
      throw bad("the field \"op\" is missing; the ops are " + OPS);
    }
    long strays = given & ~ALLOWED.getOrDefault(op, 0L);
    if (strays != 0) {
      String name = NAMES.get(Long.numberOfTrailingZeros(strays));
      throw bad("\"%s\" is not a field of %s; its fields are %s".formatted(name, op, fields()));
    }
    if (!isBody && !op.equals("auth") && !op.equals("leave")) {
      require("id");
    }
    return build(op);
  }

  private static long bitOf(String name) {
    return BITS.getOrDefault(name, 0L);
  }

  private static long bitsOf(List<String> names) {
    return names.stream().mapToLong(RequestReader::bitOf).sum();
  }

  private boolean has(String name) {
    return (given & bitOf(name)) != 0;
  }

  private void readField(JsonInput in, String name) {
    if (isBody && (name.equals("op") || name.equals("id"))) {
      throw in.unknownField(fields());
    }
    switch (name) {
      case "op" -> {
        op = in.string();
        if (!FIELDS.containsKey(op)) {
          throw in.bad("is \"%s\", but the ops are %s".formatted(JsonInput.shown(op), OPS));
        }
      }
      case "id" -> {
        id = in.integer();
        if (id == Protocol.NO_ID) {
          throw in.bad("must be above " + Protocol.NO_ID);
        }
      }
      case "cluster" -> cluster = in.string();
      case "if" -> guards = CommitReader.guards(in);
      case "do" -> CommitReader.changes(in, changeSink);
      case "name" -> namedWrite = in.name();
      case "params" -> writeParams = MemberJson.parameters(in);
      case "writer" -> writer = in.name();
      case "seq" -> seq = in.natural();
      case "follows" -> follows = in.natural();
      case "stage" -> stage = StageJson.read(in);
      case "jobs" -> jobSteps = JobJson.read(in);
      case "for" -> user = in.name();
      case "deadline" -> deadlineMillis = in.natural();
      case "first" -> isFirst = in.bool();
      case "members", "set" -> members = members(in);
      case "as" -> as = MemberJson.parameters(in);
      case "page" -> page = PageJson.read(in);
      case "drop" -> drop = in.list(JsonInput::name);
      case "skipped" -> {
        skipped = in.list(RequestReader::member);
        requireFew(in, skipped.size());
      }
      case "min" -> min = in.natural();
      case "at" -> at = in.natural();
      case "after" -> after = in.natural();
      case "mark" -> mark = in.natural();
      case "wait_ms" -> waitMillis = Math.min(in.natural(), Integer.MAX_VALUE);
      case "parts" -> inParts = in.bool();
      case "every_ms" -> {
        everyMillis = in.natural();
        if (everyMillis > Protocol.MOST_EVERY_MILLIS) {
          throw in.bad("must be at most " + Protocol.MOST_EVERY_MILLIS);
        }
      }
      case "fingerprint" -> fingerprint = in.within(in.string(), Limits.NAME_BYTES);
      case "token" -> token = in.string();
      default -> throw in.unknownField(fields());
    }
  }

  private String fields() {
    var names = new ArrayList<>(isBody ? List.of("cluster") : ENVELOPE);
    if (op == null) {
      return String.join(", ", names) + " and those of the op";
    }
    names.addAll(FIELDS.getOrDefault(op, List.of()));
    return String.join(", ", names);
  }

  private Request build(String op) {
    return switch (op) {
      case "commit" ->
          new Request.Commit(id, commit(), isFirst ? Request.Attempt.FIRST : Request.Attempt.ANY);
      case "query" -> {
        require("members");
        if (page != null && members.size() != 1) {
          throw bad("\"page\" goes with exactly one member");
        }
        if (page != null && page.from() > 0) {
          require("at");
        }
        yield new Request.Query(id, members, freshness(), waitMillis, cluster, as, page);
      }
      case "subscribe" -> {
        require("members");
        if (fingerprint != null || mark != Protocol.NONE) {
          require("after");
        }
        yield new Request.Subscribe(
            id, members, min, after, mark, fingerprint, waitMillis, everyMillis);
      }
      case "sync" -> {
        require("min");
        yield new Request.Sync(id, min);
      }
      case "modify" -> modify();
      case "unsubscribe" -> new Request.Unsubscribe(id);
      case "changes" -> {
        require("after");
        yield new Request.Changes(id, after, mark, inParts);
      }
      case "explain" -> {
        require("members");
        yield new Request.Explain(id, members, as);
      }
      case "leave" -> new Request.Leave(id);
      case "auth" -> {
        require("token");
        yield new Request.Auth(id, token);
      }
      default -> throw new IllegalArgumentException(op);
    };
  }

  private Commit commit() {
    if (has("params")) {
      require("name");
    }
    if (namedWrite != null) {
      if (has("do")) {
        throw bad("\"name\" and \"do\" cannot both be given");
      }
      changeSink.accept(new Change.Cypher(Member.named(namedWrite, writeParams)));
    } else if (guards.isEmpty() && jobSteps.isEmpty()) {
      require("do");
    }
    if (writer != null || has("seq") || has("follows")) {
      require("writer");
      require("seq");
    }
    if (follows >= seq) {
      throw bad("\"follows\" must be below \"seq\"");
    }
    RetryKey key = writer == null ? null : new RetryKey(writer, seq, follows);
    return new Commit(guards, changes, key, deadlineMillis, stage, jobSteps, user);
  }

  private Freshness freshness() {
    if (at == Protocol.NONE) {
      return min == Protocol.NONE ? new Freshness.Latest() : new Freshness.AtLeast(min);
    }
    if (min != Protocol.NONE) {
      throw bad("\"min\" and \"at\" cannot both be given");
    }
    return new Freshness.Exactly(at);
  }

  private Request modify() {
    if (!has("drop")) {
      require("set");
    }
    for (String name : drop) {
      if (members.containsKey(name)) {
        throw bad("the member \"" + name + "\" is in both \"set\" and \"drop\"");
      }
    }
    return new Request.Modify(id, members, drop, skipped);
  }

  private static Map<String, Member> members(JsonInput in) {
    Map<String, Member> members = in.map(RequestReader::namedMember);
    requireFew(in, members.size());
    return members;
  }

  private static void requireFew(JsonInput in, int members) {
    if (members > Limits.MEMBERS_IN_GROUP) {
      throw in.refuse(
          ErrorCode.TOO_LARGE,
          "has %d members, past the limit of %d".formatted(members, Limits.MEMBERS_IN_GROUP));
    }
  }

  private static Member namedMember(JsonInput in) {
    Member member = member(in);
    in.checkName(in.fieldName());
    return member;
  }

  private static Member member(JsonInput in) {
    in.beginObject();
    String query = null;
    String defined = null;
    Map<String, @Nullable Object> params = null;
    for (String name; (name = in.nextField()) != null; ) {
      switch (name) {
        case "query" -> {
          in.once(query == null);
          query = in.string();
        }
        case "name" -> {
          in.once(defined == null);
          defined = in.name();
        }
        case "params" -> {
          in.once(params == null);
          params = MemberJson.parameters(in);
        }
        default -> throw in.unknownField("query, name and params");
      }
    }
    if ((query == null) == (defined == null)) {
      throw in.bad("needs \"query\" or \"name\", and not both");
    }
    return new Member(query == null ? "" : query, params == null ? Map.of() : params, defined);
  }

  private void require(String name) {
    if (!has(name)) {
      throw bad("the field \"" + name + "\" is missing");
    }
  }

  private static AbreastException bad(String message) {
    return new AbreastException(ErrorCode.BAD_REQUEST, message);
  }
}
