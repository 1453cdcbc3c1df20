package dev.abreast.simulation;

import dev.abreast.client.GroupState;
import dev.abreast.kit.check.Promise;
import dev.abreast.model.Commit;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import dev.abreast.model.Freshness;
import dev.abreast.model.RetryKey;
import dev.abreast.protocol.MemberUpdate;
import dev.abreast.protocol.Protocol;
import dev.abreast.protocol.Request;
import dev.abreast.protocol.Response;
import java.util.List;
import java.util.Map;

/**
 * A fault that can be planted in every node or client library, and the promise whose check must
 * catch it.
 */
enum Bug {
  KEEPS_ITS_OWN_RETRY_KEYS(Promise.COMMITS_KEPT_ONCE),
  CALLS_AN_ACCEPTED_COMMIT_UNAVAILABLE(Promise.COMMITS_KEPT_ONCE),
  MISTELLS_WHICH_GUARD_FAILED(Promise.RETRIES_GET_FIRST_OUTCOME),
  LIBRARY_SHOWS_NO_SECOND_PUSH(Promise.PUSHES_EXACT),
  LIBRARY_HIDES_THAT_A_GROUP_IS_STALE(Promise.OLD_DATA_NEVER_LOOKS_LIVE),
  LEAVES_OUT_A_NEW_FINGERPRINT(Promise.PUSHES_EXACT),
  LEAVES_OUT_A_CHANGED_MEMBER(Promise.PUSHES_EXACT),
  RESUMES_ONE_REVISION_EARLY(Promise.PUSHES_IN_ORDER),
  HIDES_HOW_OLD_A_CHANGE_IS(Promise.FIRST_IS_TRUE),
  READS_OLD_DATA_UNDER_A_NEW_REVISION(Promise.READS_EXACT),
  CONFIRMS_READS_BY_ITSELF(Promise.READS_FRESH),
  HIDES_ITS_LAG(Promise.OLD_DATA_NEVER_LOOKS_LIVE),
  HAS_A_STOPPED_CLOCK(Promise.TIME_MOVES_ROWS),
  FEEDS_NO_CHANGES(Promise.FEED_COMPLETE),
  BLAMES_THE_CLIENT_FOR_ITS_LAG(Promise.ANSWERS_FIT_REQUESTS),
  SKIPS_A_BLOCK(Promise.NODES_RECOVER),
  IGNORES_MODIFIES(Promise.EVERYTHING_SETTLES),
  KEEPS_CLOSED_CONSOLES(Promise.NOTHING_LEAKS);

  final Promise breaks;

  Bug(Promise breaks) {
    this.breaks = breaks;
  }

  /** The request as a node with this bug understands it. */
  Request distort(Request request, String node) {
    return switch (request) {
      case Request.Commit(long id, Commit commit, _) when this == KEEPS_ITS_OWN_RETRY_KEYS -> {
        RetryKey key = commit.retryKey();
        yield new Request.Commit(
            id, commit.withRetryKey(new RetryKey(key.writer() + node, key.seq())));
      }
      case Request.Subscribe it when this == RESUMES_ONE_REVISION_EARLY && it.after() > 0 ->
          new Request.Subscribe(
              it.id(), it.members(), it.min(), it.after() - 1, it.fingerprint(), it.waitMillis());
      case Request.Query it
          when this == READS_OLD_DATA_UNDER_A_NEW_REVISION
              && it.freshness() instanceof Freshness.Exactly(long at)
              && at > 0 ->
          new Request.Query(it.id(), it.members(), new Freshness.Exactly(at - 1), it.waitMillis());
      case Request.Modify it when this == IGNORES_MODIFIES -> new Request.Sync(it.id(), 0);
      default -> request;
    };
  }

  /** The response as a node with this bug sends it. */
  Response distort(Response response) {
    return switch (response) {
      case Response.Delta it
          when this == LEAVES_OUT_A_CHANGED_MEMBER && it.version() == Protocol.NONE ->
          delta(it, Protocol.NONE, null, Map.of());
      case Response.Delta it when this == LEAVES_OUT_A_NEW_FINGERPRINT ->
          delta(it, it.first(), null, it.members());
      case Response.Delta it
          when this == HIDES_HOW_OLD_A_CHANGE_IS && it.first() != Protocol.NONE ->
          delta(it, it.revision(), it.fingerprint(), it.members());
      case Response.Result it when this == READS_OLD_DATA_UNDER_A_NEW_REVISION ->
          new Response.Result(it.id(), it.revision() + 1, it.timeMillis(), it.members());
      case Response.Committed it when this == CALLS_AN_ACCEPTED_COMMIT_UNAVAILABLE ->
          new Response.Refused(it.id(), new Failure(ErrorCode.UNAVAILABLE, "try again"));
      case Response.Refused(long id, Failure it, _, _, _)
          when this == MISTELLS_WHICH_GUARD_FAILED && it.code() == ErrorCode.GUARD_FAILED ->
          new Response.Refused(
              id, new Failure(it.code(), "", it.index() + 1, it.revision(), Failure.NONE));
      case Response.Changed it when this == FEEDS_NO_CHANGES ->
          new Response.Changed(
              it.id(),
              it.revisions().stream()
                  .map(old -> new Response.Revision(old.revision(), old.timeMillis(), List.of()))
                  .toList());
      case Response.Refused it
          when this == BLAMES_THE_CLIENT_FOR_ITS_LAG && it.failure().code() == ErrorCode.BEHIND ->
          new Response.Refused(it.id(), new Failure(ErrorCode.BAD_REQUEST, "no such revision"));
      default -> response;
    };
  }

  /** What a client library with this bug shows in place of a group's next state. */
  GroupState distort(GroupState before, GroupState next) {
    return switch (this) {
      case LIBRARY_SHOWS_NO_SECOND_PUSH -> before == null ? next : before;
      case LIBRARY_HIDES_THAT_A_GROUP_IS_STALE ->
          new GroupState(next.revision(), next.timeMillis(), next.members(), null);
      default -> next;
    };
  }

  private static Response delta(
      Response.Delta old, long first, String fingerprint, Map<String, MemberUpdate> members) {
    return new Response.Delta(
        old.id(),
        old.revision(),
        old.base(),
        old.timeMillis(),
        old.mark(),
        first,
        old.version(),
        fingerprint,
        members);
  }
}
