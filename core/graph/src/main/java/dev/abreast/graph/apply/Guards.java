package dev.abreast.graph.apply;

import static dev.abreast.graph.apply.Finder.NO_EDGE;

import dev.abreast.graph.CommitFormat;
import dev.abreast.graph.Direction;
import dev.abreast.graph.FeatureLevel;
import dev.abreast.graph.Snapshot;
import dev.abreast.graph.layout.EdgeEnds;
import dev.abreast.graph.layout.Names;
import dev.abreast.graph.layout.Properties;
import dev.abreast.graph.layout.Values;
import dev.abreast.graph.memory.Bytes;
import dev.abreast.graph.store.Store;
import dev.abreast.graph.store.StoreSnapshot;
import dev.abreast.model.EdgeId;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import dev.abreast.model.HalfLoaded;
import dev.abreast.model.Limits;
import org.jspecify.annotations.Nullable;

/** Checks the guards of a commit. Its messages are the same on every voter. */
final class Guards {
  private final Store store;
  private final Finder finder;

  private final RefusedWork work;
  private final JobKeeper jobs;
  private final StoreSnapshot data;
  private final EncodedEdges pattern = new EncodedEdges();
  private final EdgeListEditor list;
  private final EdgeEnds ends = new EdgeEnds();
  private final Properties properties = new Properties();

  /** How many more edges the commit's guards may compare with values. */
  private long comparisonsLeft;

  Guards(Store store, Finder finder, RefusedWork work, JobKeeper jobs) {
    this.jobs = jobs;
    this.work = work;

    this.store = store;
    this.finder = finder;
    this.data = finder.snapshot;
    list = new EdgeListEditor(store);
  }

  /**
   * The failure of the first guard that doesn't hold at {@code revision}, the newest, or null.
   *
   * @param queries null if the leader has found that the guards by query hold
   */
  @Nullable Failure check(EncodedCommit commit, long revision, @Nullable QueryRun queries) {
    Bytes in = commit.in.seek(commit.guardsAt);
    comparisonsLeft = Limits.EDGES_COMPARED_IN_COMMIT;
    finder.meter.reset();
    for (int index = 0, count = in.readVarint(); index < count; index++) {
      int flags = in.readByte();
      boolean mustExist = (flags & CommitFormat.MUST_EXIST) != 0;
      boolean isByQuery = (flags & CommitFormat.BY_QUERY) != 0;
      String problem;
      try {
        if (isByQuery) {
          problem = queries == null ? null : queries.check(flags, in);
        } else {
          problem =
              (flags & CommitFormat.OF_EDGES) != 0
                  ? checkEdges(commit, mustExist)
                  : checkVertex(commit, mustExist);
        }
      } catch (Refusal refusal) {
        return refusal.at(index, revision);
      }
      if (problem != null) {
        return new Failure(ErrorCode.GUARD_FAILED, problem, index, revision, Failure.NONE);
      }
      if (!isByQuery) {
        PropertyEditor.skip(in);
      }
    }
    return null;
  }

  private @Nullable String checkVertex(EncodedCommit commit, boolean mustExist) {
    int place = commit.in.readVarint();
    int vertex = finder.vertex(commit, place);
    if (!mustExist && jobs.closesGraph() && commit.vertexId(place).equals(HalfLoaded.MARK)) {
      return "the graph is half loaded";
    }
    if (vertex == Snapshot.NONE) {
      return mustExist ? commit.vertexId(place) + " does not exist" : null;
    }
    if (!mustExist) {
      return commit.vertexId(place) + " exists";
    }
    String differing = firstDifference(commit, commit.id(place), vertex);
    return differing == null
        ? null
        : commit.vertexId(place) + " has another value of \"" + differing + "\"";
  }

  private @Nullable String checkEdges(EncodedCommit commit, boolean mustExist) {
    pattern.read(commit.in);
    WantedValues wanted =
        commit.in.data[commit.in.at] == 0 ? null : new WantedValues(commit, store.propertyNames);
    if (wanted != null && !pattern.isOneEdge() && store.level.atLeast(FeatureLevel.TWO)) {
      chargeForSearch(commit, wanted.weight());
    }
    finder.openMatches(commit, pattern);
    long first = finder.nextMatch();
    if (!mustExist) {
      return first == NO_EDGE ? null : describeMatches(commit, first);
    }
    for (long next = first; next != NO_EDGE; next = finder.nextMatch()) {
      if (wanted == null || wanted.areIn(propertiesOf(next))) {
        return null;
      }
    }
    return "no edge matches "
        + pattern.describe(commit)
        + (first == NO_EDGE ? "" : " with those values");
  }

  private Properties propertiesOf(long edge) {
    ends.read(edge, finder.snapshot);
    list.seek(ends.from, ends.type, Direction.OUT, ends.to, ends.cell);
    return list.properties(properties);
  }

  /**
   * A search stops at the first edge with the right values, in an order that differs between nodes,
   * so it is charged for all that match the pattern. A commit's first search is never refused,
   * unless it asks for many values or long ones.
   */
  private void chargeForSearch(EncodedCommit commit, int weight) {
    boolean wasSpent = comparisonsLeft < 0;
    finder.openMatches(commit, pattern);
    long most = work.comparisonsAllowed() / weight;
    long matches = finder.countMatches(most);
    if (matches > most) {
      throw RefusedWork.mustWait();
    }
    long comparisons = weight * matches;
    comparisonsLeft -= comparisons;
    if (wasSpent || (weight > 1 && comparisonsLeft < 0)) {
      throw new Refusal(
          ErrorCode.TOO_LARGE,
          "the guards of a commit search at most "
              + Limits.EDGES_COMPARED_IN_COMMIT
              + " edges for values: name both ends and the key, or use several commits");
    }
    work.chargeForSearch(comparisons);
  }

  /** Which of several matches comes first differs between nodes, so only a lone one is named. */
  private String describeMatches(EncodedCommit commit, long first) {
    if (finder.nextMatch() != NO_EDGE) {
      return "several edges match " + pattern.describe(commit);
    }
    EdgeId edge = data.edgeId(first);
    return edge.from() + " is " + edge.type() + " " + edge.to();
  }

  /**
   * The first of the values that the commit is about to read that differs from the stored one, or
   * null. The commit stays where it is.
   *
   * @param id the vertex's id, which reads as its property {@code id}
   */
  private @Nullable String firstDifference(EncodedCommit commit, Object id, int vertex) {
    Bytes in = commit.in;
    int start = in.at;
    String differing = null;
    for (int count = in.readVarint(); count > 0 && differing == null; count--) {
      int from = in.at;
      int place = in.readVarint() >>> 1;
      int tag = in.readByte();
      Object wanted = tag == Values.NULL ? null : Values.read(tag, in);
      Names.Entry name = commit.find(place, store.propertyNames);
      Properties all = data.propertiesOfVertex(vertex);
      if (name != null && WantedValues.isTooLong(all, name, in.at - from)) {
        differing = commit.name(place);
        break;
      }
      Object stored = name == null ? null : all.get(name.number);
      if (stored == null && commit.name(place).equals("id")) {
        stored = id;
      }
      if (stored == null ? wanted != null : !Values.equal(stored, wanted)) {
        differing = commit.name(place);
      }
    }
    in.seek(start);
    return differing;
  }
}
