package dev.abreast.transaction;

import dev.abreast.cypher.Policies;
import dev.abreast.cypher.Query;
import dev.abreast.cypher.WritingQuery;
import dev.abreast.cypher.value.Edition;
import dev.abreast.cypher.value.Entity;
import dev.abreast.cypher.value.QueryError;
import dev.abreast.model.AbreastException;
import dev.abreast.model.Member;
import java.util.EnumSet;
import java.util.List;
import java.util.function.Function;

/** A query of a commit, planned and compiled. Immutable; any thread may use it. */
public final class Program {
  final Query query;

  /** The indexes that it would use. */
  final List<Data.Index> indexes;

  final List<Data.Index> rivalIndexes;

  /** How many of its writes are a DELETE, or a loop or a call with one. */
  final int deletes;

  private final Effect effect;
  private final Routine routine;

  /** Its last clauses, for whoever only asks if there are rows. */
  private final Pipeline someOfEnding;

  Program(WritingQuery checked, Edition edition) {
    query = checked.reads();
    Plans plans = new Plans(checked, edition);
    indexes = List.copyOf(plans.indexes());
    rivalIndexes = List.copyOf(plans.rivalIndexes());

    Clauses compiler = new Clauses(plans, edition);
    routine = new Routine(query.shape().clauses(), checked.writes(), compiler);
    someOfEnding = checked.writes().isEmpty() ? compiler.someOf(query.shape()) : routine.ending;
    deletes = (int) checked.writes().stream().filter(step -> Writes.deletes(step.write())).count();
    if (checked.writes().stream().anyMatch(step -> step.write().mayStore())) {
      effect = Effect.STORES;
    } else {
      effect = checked.writes().isEmpty() ? Effect.NONE : Effect.REMOVES;
    }
  }

  /** The same, for a query that differs only in its arguments. */
  Program(Program compiled, Query query) {
    this.query = query;
    indexes = compiled.indexes;
    rivalIndexes = compiled.rivalIndexes;

    deletes = compiled.deletes;
    effect = compiled.effect;
    routine = compiled.routine;
    someOfEnding = compiled.someOfEnding;
  }

  /**
   * Checks a guard's query or a statement, with its parameters, for the node that takes a commit.
   *
   * @throws AbreastException {@code bad_query}, {@code unsupported} or {@code too_large}
   */
  public static void check(Member member, boolean mayWrite) {
    byAnyEdition(
        edition -> Programs.of(member, mayWrite, edition).query.arguments(member.params()));
  }

  /** The checked text of a guard's query or a statement. It throws as {@link #check} does. */
  public static Query parse(Member member, boolean mayWrite) {
    return byAnyEdition(edition -> Programs.of(member, mayWrite, edition).query);
  }

  /** The same, for a text that is to be used from now on. */
  public static Query parseNewest(Member member, boolean mayWrite) {
    return Programs.of(member, mayWrite, Edition.NEWEST).query;
  }

  /** What a statement may do to the data, from the least to the most. */
  public enum Effect {
    NONE,
    REMOVES,
    STORES
  }

  /** It throws as {@link #check} does. */
  public static Effect effectOf(Member statement) {
    return Programs.of(statement, true, Edition.NEWEST).effect;
  }

  /**
   * What only the newest edition refuses is left to the log to refuse. The log may still be at an
   * older level, or have applied an earlier attempt there.
   */
  private static <T> T byAnyEdition(Function<Edition, T> check) {
    try {
      return check.apply(Edition.NEWEST);
    } catch (AbreastException refused) {
      for (Edition older : EnumSet.complementOf(EnumSet.of(Edition.NEWEST))) {
        try {
          return check.apply(older);
        } catch (AbreastException _) {
          // The newest edition's refusal is the one to report.
        }
      }
      throw refused;
    }
  }

  /** Makes its writes, and returns its rows, in no order yet. */
  List<Row> run(Run run, Writes writes) {
    return routine.run(run, writes, new Row(query.slots()), true);
  }

  /** The rows of one that writes nothing, in no order yet. */
  List<Row> rows(Run run) {
    return routine.ending.rowsFor(run, new Row(query.slots()));
  }

  static Program ofCondition(String text, boolean isOfEdges) {
    return new Program(
        new WritingQuery(Policies.parse(text, isOfEdges), List.of()), Edition.NEWEST);
  }

  /**
   * For a policy's condition: whether it holds for a vertex or an edge. One that fails does not,
   * and its error could quote a hidden value.
   */
  boolean accepts(Run run, Entity element) {
    try {
      return !routine.ending.rowsFor(run, new Row(query.slots()).set(0, element)).isEmpty();
    } catch (QueryError _) {
      return false;
    }
  }

  /** Whether it has any rows. */
  boolean hasRows(Run run) {
    return !someOfEnding.rowsFor(run, new Row(query.slots())).isEmpty();
  }
}
