package dev.abreast.transfer;

import dev.abreast.client.Client;
import dev.abreast.cypher.bulk.BulkPlan;
import dev.abreast.cypher.bulk.BulkStatement;
import dev.abreast.cypher.bulk.Question;
import dev.abreast.model.AbreastException;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the vertex that leads a bulk update, or refuses one that might go wrong on this graph.
 */
final class UpdatePlanner {
  private final Client client;
  private final BulkStatement statement;
  private final Map<String, @Nullable Object> params;
  private final String defaultName;

  private final Map<Question, Boolean> answers = new HashMap<>();

  /** Why a question got no answer, which then counts as no. */
  private @Nullable Failure unanswered;

  /** A bookmark with the {@code defaultName} is known to come from this very statement. */
  UpdatePlanner(
      Client client,
      BulkStatement statement,
      Map<String, @Nullable Object> params,
      String defaultName) {
    this.client = client;
    this.statement = statement;
    this.params = params;
    this.defaultName = defaultName;
  }

  /** A plan that is right from a bookmark on. */
  BulkPlan planFrom(UpdateBookmark at) {
    List<BulkPlan> fitting = statement.plans().stream().filter(plan -> fits(plan, at)).toList();
    if (!fitting.isEmpty()) {
      return firstRight(fitting, at);
    }
    String start = "the update " + TextFile.shown(at.name());
    throw new IllegalArgumentException(
        (at.leader() == null
                ? start
                    + " was begun by release 0.9.0, and its place may be among other vertices than this statement goes through. Finish it with that release's command"
                : start
                    + " goes through the vertices of "
                    + at.leader()
                    + ", and this statement doesn't. Keep that vertex as it was, and put new tests in WHERE")
            + ", or start again from the first vertex under another --name");
  }

  /** Whether a bookmark's place means the same for a plan as for the run that left it. */
  private boolean fits(BulkPlan plan, UpdateBookmark at) {
    if (at.place().isEmpty()) {
      return true;
    }
    if (at.leader() != null) {
      return at.leader().isSameAs(UpdateBookmark.Leader.of(plan));
    }
    // The first format has only a label, and doesn't say whether the run went through first labels.
    String label = plan.label();
    return plan.equals(statement.plans().getFirst())
        && (at.name().equals(defaultName)
            || (label != null
                && label.equals(at.place().getFirst())
                && plan.isOnlyOfItsLabel()
                && holds(Question.isAlwaysFirst(label), at)));
  }

  private BulkPlan firstRight(List<BulkPlan> plans, UpdateBookmark at) {
    try {
      return BulkStatement.firstRight(plans, question -> holds(question, at));
    } catch (AbreastException e) {
      if (unanswered == null || e.code() != ErrorCode.UNSUPPORTED) {
        throw e;
      }
      throw new AbreastException(
          e.code(),
          "%s\nThe data may rule that out, but a read that was to check it failed: %s"
              .formatted(e.failure().message(), unanswered.message()));
    }
  }

  private boolean holds(Question question, UpdateBookmark at) {
    Map<String, @Nullable Object> all = new HashMap<>(params);
    all.put(statement.placeName(), at.place());
    return answers.computeIfAbsent(
        question,
        _ -> {
          try {
            return new UpdateSurvey(client, question, all).holds();
          } catch (CompletionException | AbreastException e) {
            UpdatePages.requireFaultOfQuery(e);
            unanswered = BulkUpdate.failureOf(e);
            return false;
          }
        });
  }
}
