package dev.abreast.client;

import dev.abreast.model.AbreastException;
import dev.abreast.model.Limits;
import dev.abreast.model.Member;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A group's modifies that have no outcome yet, in the order of the calls. Owned by the client's
 * thread.
 *
 * <p>One change is under way at a time, because a refusal does not say which one it means. Those
 * that wait go as one. A node refuses a change whole, so a refused one is halved until the call at
 * fault stands alone. The node also checks the members that a later call has replaced.
 */
final class Modifies {
  /** What the first {@code count} calls come to. */
  record Change(Map<String, Member> set, List<String> drop, List<Member> skipped, int count) {}

  private record Modify(
      Map<String, Member> set, List<String> drop, CompletableFuture<GroupState> done) {}

  private final ArrayDeque<Modify> open = new ArrayDeque<>();
  private @Nullable Change underWay;
  private int mostMerged;

  boolean isEmpty() {
    return open.isEmpty();
  }

  @Nullable Change underWay() {
    return underWay;
  }

  void add(Map<String, Member> set, List<String> drop, CompletableFuture<GroupState> done) {
    if (open.isEmpty()) {
      mostMerged = Integer.MAX_VALUE;
    }
    open.add(new Modify(set, drop, done));
  }

  /** Gives the next change to send, unless one is under way or none waits. */
  @Nullable Change begin() {
    if (underWay != null || open.isEmpty()) {
      return null;
    }
    var set = new LinkedHashMap<String, Member>();
    var drop = new LinkedHashSet<String>();
    var skipped = new ArrayList<Member>();
    int count = 0;
    for (Modify modify : open) {
      List<Member> replaced =
          modify.set().keySet().stream().map(set::get).filter(Objects::nonNull).toList();
      if (count >= mostMerged
          || hidesFault(modify, set, drop)
          || skipped.size() + replaced.size() > Limits.MEMBERS_IN_GROUP) {
        break;
      }
      skipped.addAll(replaced);
      drop.addAll(modify.drop());
      set.putAll(modify.set());
      count++;
    }
    underWay = new Change(set, List.copyOf(drop), skipped, count);
    return underWay;
  }

  /**
   * Whether merging would keep an earlier query or drop from the node, which alone can tell its
   * caller of a fault.
   */
  private static boolean hidesFault(Modify later, Map<String, Member> set, Set<String> drop) {
    return later.drop().stream().anyMatch(name -> set.containsKey(name) || drop.contains(name))
        || later.set().keySet().stream().anyMatch(drop::contains)
        || later.set().entrySet().stream()
            .anyMatch(it -> isOtherQuery(set.get(it.getKey()), it.getValue()));
  }

  private static boolean isOtherQuery(@Nullable Member earlier, Member later) {
    return earlier != null
        && !(Objects.equals(earlier.query(), later.query())
            && Objects.equals(earlier.name(), later.name()));
  }

  /** {@code state} is the first with the change that was under way. */
  void onTookEffect(GroupState state) {
    mostMerged = (int) Math.min(Integer.MAX_VALUE, 2L * mostMerged);
    for (int left = end(); left > 0; left--) {
      open.remove().done().complete(state);
    }
  }

  void onRefused(AbreastException error) {
    int count = end();
    mostMerged = Math.max(1, count / 2);
    if (count == 1) {
      open.remove().done().completeExceptionally(error);
    }
  }

  /** The change that was under way waits again. */
  void onInterrupted() {
    underWay = null;
  }

  void failAll(AbreastException error) {
    underWay = null;
    open.forEach(modify -> modify.done().completeExceptionally(error));
    open.clear();
  }

  private int end() {
    int count = underWay == null ? 0 : underWay.count();
    underWay = null;
    return count;
  }
}
