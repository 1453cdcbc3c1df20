package dev.abreast.client;

import dev.abreast.model.AbreastException;
import dev.abreast.model.Failure;
import dev.abreast.model.Member;
import dev.abreast.model.MemberResult;
import dev.abreast.model.Rows;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Every member of a group at one revision. It never changes. From one state to the next, an
 * unchanged member is the same object, and so is an unchanged row.
 *
 * @param staleReason why newer data may exist than this, or null if the state is live
 * @param queries the query of each member
 */
public record GroupState(
    long revision,
    long timeMillis,
    Map<String, MemberResult> members,
    @Nullable String staleReason,
    Map<String, Member> queries) {
  /** A state that doesn't know its queries, as for a test's stand-in. */
  public GroupState(
      long revision,
      long timeMillis,
      Map<String, MemberResult> members,
      @Nullable String staleReason) {
    this(revision, timeMillis, members, staleReason, Map.of());
  }

  /** Whether the group keeps up with the cluster. A stale state is still exact at its revision. */
  public boolean isLive() {
    return staleReason == null;
  }

  /**
   * The rows of one member.
   *
   * @throws AbreastException if the member's query fails on the data at this revision
   */
  public List<List<@Nullable Object>> rows(String member) {
    return result(member).rows();
  }

  /**
   * The rows of one member, as records. Each component takes the column of its name, or else the
   * only one, such as {@code t.id}, that ends in it.
   *
   * @throws AbreastException if the member's query fails on the data at this revision
   * @throws IllegalArgumentException if a component has no column, or a value doesn't fit it
   */
  public <T extends Record> List<T> records(String member, Class<T> type) {
    Rows result = result(member);
    var mapper = new RecordMapper<>(type, result.columns());
    return result.rows().stream().map(mapper::map).toList();
  }

  Rows result(String member) {
    MemberResult result = members.get(member);
    if (result instanceof Rows rows) {
      return rows;
    }
    if (result instanceof Failure failure) {
      throw new AbreastException(failure);
    }
    throw new IllegalArgumentException(
        "there is no member \"" + member + "\" among " + members.keySet());
  }

  GroupState withStaleReason(@Nullable String reason) {
    return new GroupState(revision, timeMillis, members, reason, queries);
  }
}
