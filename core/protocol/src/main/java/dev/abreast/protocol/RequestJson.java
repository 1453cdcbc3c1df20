package dev.abreast.protocol;

import dev.abreast.model.AbreastException;
import dev.abreast.model.Change;
import dev.abreast.model.ClusterIds;
import dev.abreast.model.Commit;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Freshness;
import dev.abreast.model.Limits;
import dev.abreast.model.Member;
import dev.abreast.model.MemoryCharge;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;

/**
 * The JSON of requests, as UTF-8.
 *
 * <p>The decoders take the id of the cluster that they serve, and refuse a request that names
 * another with {@code wrong_cluster}. Where the id is null, because the node has not learned it
 * yet, a request that names any cluster gets {@code unavailable}. A commit with a retry key may
 * also name the cluster that theirs has replaced.
 */
public final class RequestJson {
  /** The text itself, the parser's characters at two bytes each, and the strings made of them. */
  private static final int TEXT_COPIES = 5;

  private static final Map<Class<? extends Request>, String> OPS =
      Map.ofEntries(
          Map.entry(Request.Auth.class, "auth"),
          Map.entry(Request.Leave.class, "leave"),
          Map.entry(Request.Commit.class, "commit"),
          Map.entry(Request.Query.class, "query"),
          Map.entry(Request.Subscribe.class, "subscribe"),
          Map.entry(Request.Sync.class, "sync"),
          Map.entry(Request.Modify.class, "modify"),
          Map.entry(Request.Unsubscribe.class, "unsubscribe"),
          Map.entry(Request.Changes.class, "changes"),
          Map.entry(Request.Explain.class, "explain"));

  private RequestJson() {}

  /** Reads a WebSocket message. Bad input gives a {@link Request.Invalid}, never an exception. */
  public static Request decode(byte[] json, int offset, int length, @Nullable String cluster) {
    return decode(json, offset, length, cluster, MemoryCharge.NONE, null);
  }

  /**
   * The same, for a message that may be large.
   *
   * @param changes if given, takes a commit's changes one at a time, and the commit then has none.
   *     What it has taken means nothing unless a commit is returned
   */
  public static Request decode(
      byte[] json,
      int offset,
      int length,
      @Nullable String cluster,
      MemoryCharge charge,
      @Nullable Consumer<Change> changes) {
    try {
      return read(null, json, offset, length, cluster, charge, changes);
    } catch (AbreastException e) {
      return RefusedIds.refuse(json, offset, length, e.failure());
    }
  }

  /**
   * Reads the body of {@code POST /v1/commit}, which is also a line of a file of commits.
   *
   * @throws AbreastException if it is refused
   */
  public static Commit decodeCommit(byte[] json, int offset, int length, @Nullable String cluster) {
    return ((Request.Commit) read("commit", json, offset, length, cluster, MemoryCharge.NONE, null))
        .commit();
  }

  /**
   * The same, for a body that may be large. Its changes go to {@code changes}, not into the commit.
   */
  public static Request.Commit decodeCommit(
      byte[] json, @Nullable String cluster, MemoryCharge charge, Consumer<Change> changes) {
    return (Request.Commit) read("commit", json, 0, json.length, cluster, charge, changes);
  }

  /**
   * Reads a commit of an export. It may have the empty names that release 0.3.0 could store.
   *
   * @param changes takes the changes in place of the commit, unless it is null
   */
  public static Request.Commit decodeExportedCommit(
      byte[] json,
      @Nullable String cluster,
      MemoryCharge charge,
      @Nullable Consumer<Change> changes) {
    var reader = new RequestReader("commit", changes);
    return (Request.Commit) read(reader, true, json, 0, json.length, cluster, charge);
  }

  /**
   * Reads the body of {@code POST /v1/query}.
   *
   * @throws AbreastException if it is refused
   */
  public static Request.Query decodeQuery(
      byte[] json, int offset, int length, @Nullable String cluster) {
    return (Request.Query) read("query", json, offset, length, cluster, MemoryCharge.NONE, null);
  }

  /** The same, for a body that may be large. */
  public static Request.Query decodeQuery(
      byte[] json, @Nullable String cluster, MemoryCharge charge) {
    return (Request.Query) read("query", json, 0, json.length, cluster, charge, null);
  }

  private static Request read(
      @Nullable String bodyOp,
      byte[] json,
      int offset,
      int length,
      @Nullable String cluster,
      MemoryCharge charge,
      @Nullable Consumer<Change> changes) {
    return read(new RequestReader(bodyOp, changes), false, json, offset, length, cluster, charge);
  }

  private static Request read(
      RequestReader reader,
      boolean allowsEmptyNames,
      byte[] json,
      int offset,
      int length,
      @Nullable String cluster,
      MemoryCharge charge) {
    if (length > Limits.REQUEST_BYTES) {
      throw new AbreastException(
          ErrorCode.TOO_LARGE,
          "the request has %d bytes, past the limit of %d".formatted(length, Limits.REQUEST_BYTES));
    }
    charge.add((long) TEXT_COPIES * length);
    Request request =
        JsonInput.read(
            JsonInput.REQUESTS,
            json,
            offset,
            length,
            charge,
            in -> reader.read(in.allowingEmptyNames(allowsEmptyNames)));
    String named = reader.cluster();
    if (named == null || named.equals(cluster)) {
      return request;
    }
    if (cluster == null) {
      throw new AbreastException(ErrorCode.UNAVAILABLE, "this node has not joined a cluster yet");
    }
    if (request instanceof Request.Commit resent
        && resent.commit().retryKey() != null
        && resent.attempt() != Request.Attempt.FIRST
        && ClusterIds.replaces(cluster, named)) {
      return new Request.Commit(resent.id(), resent.commit(), Request.Attempt.AFTER_RECOVERY);
    }
    throw new AbreastException(
        ErrorCode.WRONG_CLUSTER,
        "\"cluster\" is \"%s\", but this node is in \"%s\""
            .formatted(JsonInput.shown(named), cluster));
  }

  /** A WebSocket message. */
  public static byte[] encode(Request request) {
    return ShortNumbers.ifNeeded(out -> {
      out.writeStringProperty("op", op(request));
      JsonOutput.id(out, request.id());
      fields(out, request);
    });
  }

  /** An HTTP body: the request without its op and id. */
  public static byte[] encodeBody(Request request) {
    return ShortNumbers.ifNeeded(out -> fields(out, request));
  }

  /** The body of {@code POST /v1/commit}, which is also a line of a file of commits. */
  public static byte[] encodeCommit(Commit commit) {
    return ShortNumbers.ifNeeded(out -> CommitWriter.fields(out, commit));
  }

  private static String op(Request request) {
    if (request instanceof Request.Invalid invalid) {
      throw new AbreastException(invalid.failure());
    }
    return Objects.requireNonNull(OPS.get(request.getClass()));
  }

  private static void fields(JsonGenerator out, Request request) {
    if (request instanceof Request.Auth auth) {
      out.writeStringProperty("token", auth.token());
    } else if (request instanceof Request.Commit commit) {
      CommitWriter.fields(out, commit.commit());
      if (commit.attempt() == Request.Attempt.FIRST) {
        out.writeBooleanProperty("first", true);
      }
    } else if (request instanceof Request.Query query) {
      if (query.freshness() instanceof Freshness.AtLeast least) {
        JsonOutput.field(out, "min", least.revision());
      } else if (query.freshness() instanceof Freshness.Exactly exact) {
        JsonOutput.field(out, "at", exact.revision());
      }
      if (query.cluster() != null) {
        out.writeStringProperty("cluster", query.cluster());
      }
      writeWait(out, query.waitMillis());
      members(out, "members", query.members());
      writeClaims(out, query.as());
      if (query.page() != null) {
        PageJson.write(out, query.page());
      }
    } else if (request instanceof Request.Subscribe subscribe) {
      JsonOutput.optional(out, "min", subscribe.min());
      JsonOutput.optional(out, "after", subscribe.after());
      JsonOutput.optional(out, "mark", subscribe.mark());
      if (subscribe.fingerprint() != null) {
        out.writeStringProperty("fingerprint", subscribe.fingerprint());
      }
      writeWait(out, subscribe.waitMillis());
      if (subscribe.everyMillis() != 0) {
        JsonOutput.field(out, "every_ms", subscribe.everyMillis());
      }
      members(out, "members", subscribe.members());
    } else if (request instanceof Request.Sync sync) {
      JsonOutput.field(out, "min", sync.min());
    } else if (request instanceof Request.Modify modify) {
      members(out, "set", modify.set());
      JsonOutput.field(out, "drop", modify.drop());
      if (!modify.skipped().isEmpty()) {
        out.writeArrayPropertyStart("skipped");
        for (Member member : modify.skipped()) {
          QueryFields.writeMember(out.writeStartObject(), member);
          out.writeEndObject();
        }
        out.writeEndArray();
      }
    } else if (request instanceof Request.Changes changes) {
      JsonOutput.field(out, "after", changes.after());
      JsonOutput.optional(out, "mark", changes.mark());
      if (changes.inParts()) {
        out.writeBooleanProperty("parts", true);
      }
    } else if (request instanceof Request.Explain explain) {
      members(out, "members", explain.members());
      writeClaims(out, explain.as());
    } else if (request instanceof Request.Invalid invalid) {
      throw new AbreastException(invalid.failure());
    }
  }

  private static void writeClaims(
      JsonGenerator out, @Nullable Map<String, @Nullable Object> claims) {
    if (claims != null) {
      JsonOutput.field(out, "as", claims);
    }
  }

  private static void writeWait(JsonGenerator out, long waitMillis) {
    if (waitMillis != Freshness.DEFAULT_WAIT_MILLIS) {
      JsonOutput.field(out, "wait_ms", waitMillis);
    }
  }

  private static void members(JsonGenerator out, String field, Map<String, Member> members) {
    out.writeObjectPropertyStart(field);
    members.forEach((name, member) -> {
      QueryFields.writeMember(out.writeObjectPropertyStart(name), member);
      out.writeEndObject();
    });
    out.writeEndObject();
  }
}
