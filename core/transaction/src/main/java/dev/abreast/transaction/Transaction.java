package dev.abreast.transaction;

import dev.abreast.cypher.Cypher;
import dev.abreast.cypher.Policies;
import dev.abreast.cypher.Query;
import dev.abreast.cypher.ast.SortKey;
import dev.abreast.cypher.value.Edition;
import dev.abreast.cypher.value.Entities;
import dev.abreast.cypher.value.Entity;
import dev.abreast.cypher.value.GraphReader;
import dev.abreast.cypher.value.Lists;
import dev.abreast.cypher.value.QueryError;
import dev.abreast.cypher.value.VertexHandle;
import dev.abreast.model.AbreastException;
import dev.abreast.model.Change;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import dev.abreast.model.Guard;
import dev.abreast.model.Member;
import dev.abreast.model.Rows;
import dev.abreast.protocol.RowDigest;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The queries of one commit. Its methods throw {@link Budget.Exhausted}, or an {@link
 * AbreastException} that refuses the commit.
 */
public final class Transaction {
  /** Parsing is charged whether or not this node has the text in its cache. */
  private static final int STEPS_PER_CHAR = 2;

  private static final int STEPS_PER_CHANGE = 12;
  private static final int BYTES_PER_STEP = 4;

  /** On its way into a block, in buffers that double as they grow. */
  private static final int COPIES_OF_CHANGE = 6;

  /** What is returned is copied, and written as JSON that may be many times as long. */
  private static final int COPIES_OF_RESULT = 8;

  private static final Rows NO_ROWS = new Rows(List.of(), List.of());

  final Data data;
  public final Edition edition;
  final Budget budget;
  final Reader reader;
  final LongSupplier clockMillis;
  final Supplier<UUID> newUuid;

  Racing racing = Racing.BRIEF;
  boolean hasTriedRival;
  boolean hasGivenUpRace;

  /** Null unless it is lent for a step of a {@link WriteOrder}. */
  @Nullable Step step;

  private boolean usesSearchedForms;
  private boolean wantsSearchedForms;

  private final LongSupplier newStem;
  private long stem;
  private long namesMade;

  /** Null unless a statement that was prepared stands for one. */
  private @Nullable WriteCheck writeCheck;

  private boolean hasChanges;
  private @Nullable Transaction earlier;

  /**
   * @param newStem gives a number that no other commit has, for the ids that this one makes up
   * @param clockMillis gives the commit's time, and is asked only if a query reads it
   */
  public Transaction(
      Data data,
      Budget budget,
      LongSupplier newStem,
      LongSupplier clockMillis,
      Supplier<UUID> newUuid,
      Edition edition) {
    this.newUuid = newUuid;
    this.data = data;
    this.edition = edition;
    this.budget = budget;
    this.reader = new Reader(data, budget, edition);
    this.newStem = newStem;
    this.clockMillis = clockMillis;
  }

  public void race(Racing how) {
    racing = how;
  }

  /** Whether it might have taken fewer steps with {@link Racing#PATIENT}. */
  public boolean hasGivenUpRace() {
    return hasGivenUpRace;
  }

  /** Whether it might have taken fewer steps with {@link Racing#NONE}. */
  public boolean hasTriedRival() {
    return hasTriedRival;
  }

  /** Has each query run in its {@linkplain Query#hasSearchedForm searched form}, if it has one. */
  public void useSearchedForms() {
    usesSearchedForms = true;
  }

  /** Whether a query has failed that might not with {@link #useSearchedForms}. */
  public boolean wantsSearchedForms() {
    return wantsSearchedForms;
  }

  /**
   * Plans a query, which must come before the commit's first change.
   *
   * @param indexes is told of each index that would serve, now or once a query runs, and may make
   *     the data have it
   */
  public Program prepare(Member member, boolean mayWrite, Consumer<Data.Index> indexes) {
    budget.charge((long) STEPS_PER_CHAR * member.query().length());
    reader.onWanted = indexes;

    Program program = programOf(new Cypher.Source(member, mayWrite, edition));
    if (mayWrite && Policies.isWriteCheck(member)) {
      writeCheck = new WriteCheck(member, budget);
      writeCheck.indexedPrograms().forEach(condition -> followIndexes(condition, indexes));
    }
    followIndexes(program, indexes);
    return program;
  }

  /** Whether its last statement only stands for the test of its writes, and so returns nothing. */
  public boolean checksWrites() {
    return writeCheck != null;
  }

  boolean hasChanges() {
    return hasChanges;
  }

  /** Lends out one that reads the graph as it was before this commit, within the same budget. */
  <T> T readEarlier(Function<Transaction, T> reads) {
    if (earlier == null) {
      earlier = lend(null);
    }
    Transaction lent = earlier;
    return data.withoutChanges(() -> reads.apply(lent));
  }

  /** One with the same budget that has read nothing yet, and so may read any graph of the data. */
  Transaction lend(@Nullable Step forStep) {
    var lent = new Transaction(data, budget, newStem, clockMillis, newUuid, edition);
    lent.racing = racing;
    lent.reader.onWanted = reader.onWanted;
    lent.step = forStep;
    return lent;
  }

  void followIndexes(Program program, Consumer<Data.Index> indexes) {
    for (int i = 0; i < program.indexes.size(); i++) {
      indexes.accept(program.indexes.get(i));
      reader.follow(program.indexes.get(i));
    }
    for (int i = 0; i < program.rivalIndexes.size(); i++) {
      reader.follow(program.rivalIndexes.get(i));
    }
  }

  private Program programOf(Cypher.Source source) {
    Program listed = Programs.of(source);
    try {
      return usesSearchedForms && listed.query.hasSearchedForm()
          ? Programs.of(source.searched())
          : listed;
    } catch (AbreastException tooLarge) {
      return listed;
    }
  }

  /** Why a guard doesn't hold, or null if it does. The reason quotes no data. */
  public @Nullable String check(Guard.ByQuery guard, Program prepared) {
    Run run = new Run(prepared, guard.query().params(), this);
    try {
      List<Row> rows = guard instanceof Guard.Unchanged ? prepared.rows(run) : List.of();
      boolean hasRows = guard instanceof Guard.Unchanged ? !rows.isEmpty() : prepared.hasRows(run);
      return objection(guard, hasRows, () -> export(run, rows));
    } catch (QueryError error) {
      wantsSearchedForms |= !error.isAfter(prepared.query.lastSearchedStage());
      String reason = objection(guard, error.failure());
      if (reason == null) {
        throw new AbreastException(error.failure());
      }
      return reason;
    }
  }

  /** Why a guard whose query has failed just doesn't hold, or null if its caller gets the error. */
  public static @Nullable String objection(Guard.ByQuery guard, Failure error) {

    return error.code() == ErrorCode.QUERY_FAILED && Policies.isMarked(guard)
        ? "the query fails on the data"
        : null;
  }

  /** As {@link #check}, for a query that has been evaluated elsewhere. */
  public static @Nullable String objection(
      Guard.ByQuery guard, boolean hasRows, Supplier<Rows> rows) {
    return switch (guard) {
      case Guard.None _ -> hasRows ? "the query has a row, and must have none" : null;
      case Guard.Some _ -> hasRows ? null : "the query has no row, and must have some";
      case Guard.Unchanged(var name, var _, var digest) ->
          RowDigest.of(rows.get().rows()).equals(digest)
              ? null
              : "the member \"" + name + "\" has changed";
    };
  }

  /** Runs a statement, and returns what its RETURN gives. */
  public Rows run(Member statement, Program prepared) {
    if (writeCheck != null && Policies.isWriteCheck(statement)) {
      writeCheck.run(this);
      return NO_ROWS;
    }
    Run run = new Run(prepared, statement.params(), this);
    try {
      List<Row> rows = prepared.run(run, new Writes(run, Policies.parameterOf(statement)));
      if (prepared.query.columns().isEmpty()) {
        return NO_ROWS;
      }
      List<SortKey> order = prepared.query.shape().order();
      if (budget.beginResults() && !order.isEmpty()) {
        rows.sort(Row.ofResult(order, rows, budget));
        return exportSorted(run, rows);
      }
      return export(run, rows);
    } catch (QueryError error) {
      wantsSearchedForms |= !error.isAfter(prepared.query.lastSearchedStage());
      throw new AbreastException(error.failure());
    } finally {
      reader.endStatement();
    }
  }

  /**
   * Applies one of the commit's plain changes, for later statements to see. That costs no steps.
   */
  public void apply(Change change) {
    noteForCheck(change);
    data.apply(change);
    follow(change);
  }

  /** Makes a change of a statement, as {@link Data#write} does. */
  void write(Change change, boolean creates) {
    noteForCheck(change);
    int bytes = data.write(change, creates);
    follow(change);
    budget.charge(STEPS_PER_CHANGE + bytes / BYTES_PER_STEP);
    budget.take(HeapBytes.OBJECT + (long) COPIES_OF_CHANGE * bytes);
    if (edition.atLeast(Edition.SECOND)) {
      if (change instanceof Change.Put put) {
        Portability.check(put.update(), bytes);
      } else if (change instanceof Change.Link link) {
        Portability.check(link.update(), bytes);
      }
    }
  }

  /** Checks the first label of a new vertex, or the type of a new edge. */
  void requireName(String name, String what) {
    if (edition.atLeast(Edition.SECOND)) {
      Portability.requireName(name, what);
    }
  }

  /** For a vertex that is given no id, or an edge that needs a key. */
  String newName() {
    stem = namesMade == 0 ? newStem.getAsLong() : stem;
    return "#" + stem + "." + namesMade++;
  }

  private void noteForCheck(Change change) {
    if (writeCheck != null) {
      writeCheck.note(change, reader);
    }
  }

  private void follow(Change change) {
    hasChanges = true;
    if (change instanceof Change.Put put) {
      reader.wrote(put);
    }
  }

  private Rows export(Run run, List<Row> rows) {
    return exportSorted(run, run.sorted(rows, run.program.query.shape().order()));
  }

  private Rows exportSorted(Run run, List<Row> rows) {
    Query query = run.program.query;
    GraphReader remains = new Remains();
    List<List<@Nullable Object>> values = new ArrayList<>(rows.size());
    for (Row row : rows) {
      budget.charge(2L * query.columns().size());
      values.add(
          Lists.map(
              returned(budget.weigh(row.get(query.shape().columns()))),
              value -> Entities.export(value, remains)));
    }
    return new Rows(query.columns(), values);
  }

  private <T> T returned(T value) {
    budget.take(COPIES_OF_RESULT * HeapBytes.deep(value));
    return value;
  }

  /** A deleted vertex or edge can be returned, and has no properties. */
  private final class Remains implements GraphReader {
    @Override
    public @Nullable Object property(Entity entity, String name) {
      return reader.property(entity, name);
    }

    @Override
    public Map<String, Object> properties(Entity entity) {
      budget.charge(8);
      return reader.isDeleted(entity) ? Map.of() : returned(reader.properties(entity));
    }

    @Override
    public List<String> otherLabels(VertexHandle vertex) {
      return reader.otherLabels(vertex);
    }
  }
}
