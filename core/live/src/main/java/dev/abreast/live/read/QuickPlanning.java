package dev.abreast.live.read;

import dev.abreast.cypher.Policies;
import dev.abreast.graph.Definitions;
import dev.abreast.graph.IndexDefinition;
import dev.abreast.graph.Snapshot;
import dev.abreast.live.budget.RequestMemory;
import dev.abreast.live.context.Context;
import dev.abreast.live.terms.Caller;
import dev.abreast.live.terms.Panel;
import dev.abreast.live.terms.Roster;
import dev.abreast.model.AbreastException;
import dev.abreast.model.Member;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Plans the members of one request from what the node already knows, within a bound on the work
 * that a socket's thread can spare. It refuses nothing: the slow lane gets all that is unusual.
 */
final class QuickPlanning {
  /** What a member counts for besides its values, in bytes. */
  private static final long MEMBER_BYTES = 512;

  private final Context context;
  private long bytesLeft;

  private QuickPlanning(Context context) {
    this.context = context;
    bytesLeft = context.options.pacing().quickBytes();
  }

  /** The members, whose indexes are all there, or null if they need the slow lane. */
  static @Nullable Roster of(Context context, Map<String, Member> members, Caller caller) {
    if (context.isBetweenGraphs() || (caller.isConfined() && context.graph.isHalfLoaded())) {
      return null;
    }
    try {
      return new QuickPlanning(context).plan(members, caller);
    } catch (AbreastException graphIsClosed) {
      return null;
    }
  }

  private @Nullable Roster plan(Map<String, Member> members, Caller caller) {
    Definitions definitions = context.graph.definitions();
    Snapshot newest = context.graph.pinNewest();
    List<Panel> panels = new ArrayList<>(members.size());
    for (Map.Entry<String, Member> member : members.entrySet()) {
      Member sent = member.getValue();
      bytesLeft -= MEMBER_BYTES + sent.query().length();
      Panel panel =
          spend(sent)
              ? context.resolver.resolveIfQuick(
                  member.getKey(), sent, caller, definitions, this::spend)
              : null;
      if (panel == null || !hasIndexes(panel, newest)) {
        return null;
      }
      panels.add(panel);
    }
    return new Roster(panels);
  }

  /** Counts a member's values, and says whether they fit. The policies are never read. */
  private boolean spend(Member member) {
    member
        .params()
        .forEach((name, value) -> {
          if (bytesLeft >= 0 && !name.equals(Policies.PARAMETER)) {
            bytesLeft -= RequestMemory.weighValue(value);
          }
        });
    return bytesLeft >= 0;
  }

  private boolean hasIndexes(Panel panel, Snapshot newest) {
    List<IndexDefinition> wanted = context.planner.knownIndexes(panel.key(), newest);
    if (wanted == null) {
      return false;
    }
    for (IndexDefinition index : wanted) {
      if (!newest.indexes().has(index)) {
        return false;
      }
    }
    return true;
  }
}
