package dev.abreast.graph.constraint;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.abreast.cypher.ConstraintStatement;
import dev.abreast.graph.CommitCodec;
import dev.abreast.graph.Estimates;
import dev.abreast.graph.FeatureLevel;
import dev.abreast.graph.IndexDefinition;
import dev.abreast.graph.Snapshot;
import dev.abreast.graph.index.PropertyIndex;
import dev.abreast.graph.memory.Bytes;
import dev.abreast.model.BrokenInvariant;
import dev.abreast.model.Commit;
import dev.abreast.model.Constraint;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;

/**
 * What a commit with no changes may ask of the log's constraints, from feature level 8. It is a
 * stored format: a number for the kind, and the fields in order.
 */
public sealed interface ConstraintCommand {
  /** The outcome of an {@link Add} whose constraint has not been on trial since its scan began. */
  Failure UNTRIED =
      new Failure(
          ErrorCode.OVERLOADED,
          "the stored data have yet to be checked for this constraint; nothing was applied");

  /** Has every voter build a few slices of a constraint's indexes, so that its trial needn't. */
  record Build(Constraint constraint) implements ConstraintCommand {
    public static final int SLICES = 4;

    /** How many of these leave less than one's worth to do. */
    public long timesNeededIn(Snapshot graph) {
      Estimates sizes = graph.estimates();
      long steps = 0;
      for (IndexDefinition index : new Rule(constraint, graph.otherLabelsInUse()).indexes()) {
        steps += index.sizeIn(sizes) + (index.isOfEdges() ? sizes.vertices(null) : 0);
      }
      return steps / ((long) SLICES * PropertyIndex.VERTICES_IN_SLICE);
    }
  }

  /** Puts a constraint on trial, unless it is so already and unspoiled. */
  record Try(Constraint constraint) implements ConstraintCommand {}

  /**
   * Ends a trial, and adopts its constraint if nothing speaks against it.
   *
   * @param mayExist whether it succeeds, and does nothing, if the graph has this constraint
   * @param scannedFrom the oldest revision that the scan may have read, or 0 if there was none
   * @param offences what the scan found
   */
  record Add(
      String name, Constraint constraint, boolean mayExist, long scannedFrom, String offences)
      implements ConstraintCommand {
    public Add after(long scanRevision, String found) {
      return new Add(name, constraint, mayExist, scanRevision, found);
    }
  }

  /** Removes the constraint with this name. */
  record Drop(String name, boolean mayBeAbsent) implements ConstraintCommand {}

  /** The first command for a client's statement. */
  static ConstraintCommand of(ConstraintStatement asked) {
    return asked.constraint() == null
        ? new Drop(asked.name(), asked.isLenient())
        : new Add(asked.name(), asked.constraint(), asked.isLenient(), 0, "");
  }

  /** Encodes a commit of it, with the key and deadline of one that is otherwise empty. */
  default byte[] asCommit(Commit rest) {
    CommitCodec codec = new CommitCodec();
    // A retry is the same commit, whatever its scan has found.
    codec.commandConstraints(
        encode(this), encode(this instanceof Add add ? add.after(0, "") : this), levelNeeded());
    return codec.finish(rest);
  }

  private FeatureLevel levelNeeded() {
    Constraint constraint =
        switch (this) {
          case Build build -> build.constraint;
          case Try trial -> trial.constraint;
          case Add add -> add.constraint;
          case Drop _ -> null;
        };
    return constraint != null && constraint.demand() instanceof Constraint.Check
        ? FeatureLevel.WITH_CONDITIONS
        : FeatureLevel.EIGHT;
  }

  private static byte[] encode(ConstraintCommand command) {
    Bytes out = new Bytes();
    switch (command) {
      case Build build -> ConstraintCodec.write(build.constraint, out.writeByte(0));
      case Try trial -> ConstraintCodec.write(trial.constraint, out.writeByte(1));
      case Add add -> {
        out.writeByte(2).writeSized(add.name.getBytes(UTF_8));
        ConstraintCodec.write(add.constraint, out);
        out.writeByte(add.mayExist ? 1 : 0).writeLong(add.scannedFrom);
        out.writeSized(add.offences.getBytes(UTF_8));
      }
      case Drop drop ->
          out.writeByte(3)
              .writeSized(drop.name.getBytes(UTF_8))
              .writeByte(drop.mayBeAbsent ? 1 : 0);
    }
    return out.toArray();
  }

  static ConstraintCommand read(Bytes in) {
    return switch (in.readByte()) {
      case 0 -> new Build(ConstraintCodec.read(in));
      case 1 -> new Try(ConstraintCodec.read(in));
      case 2 ->
          new Add(
              in.readString(),
              ConstraintCodec.read(in),
              in.readByte() != 0,
              in.readLong(),
              in.readString());
      case 3 -> new Drop(in.readString(), in.readByte() != 0);
      default -> throw new BrokenInvariant("the log holds an unknown command for constraints");
    };
  }
}
