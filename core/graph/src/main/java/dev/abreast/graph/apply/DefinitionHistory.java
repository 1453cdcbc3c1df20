package dev.abreast.graph.apply;

import dev.abreast.cypher.EdgeEnds;
import dev.abreast.cypher.Policies;
import dev.abreast.graph.CommitFormat;
import dev.abreast.graph.Definitions;
import dev.abreast.graph.Direction;
import dev.abreast.graph.Name;
import dev.abreast.graph.OtherLabels;
import dev.abreast.graph.constraint.ConstraintCodec;
import dev.abreast.graph.layout.EdgeLists;
import dev.abreast.graph.layout.Names;
import dev.abreast.graph.memory.Bytes;
import dev.abreast.graph.store.Registers;
import dev.abreast.graph.store.Registers.Register;
import dev.abreast.graph.store.Store;
import dev.abreast.model.Constraint;
import dev.abreast.model.Definition;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import dev.abreast.model.Limits;
import dev.abreast.protocol.DefinitionJson;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The definitions at each recent revision. The newest are in a register: their revision, their
 * JSON, and each name's revision. Only the writer changes them, and any thread may read them.
 */
public final class DefinitionHistory {
  /** Past this, the sets that history could still use are dropped, oldest first. */
  private static final long MOST_BYTES = Runtime.getRuntime().maxMemory() / 32;

  /** However large they are, and however short history is. */
  private static final int LEAST_KEPT = 16;

  private static final int BYTES_PER_NAME = 64;
  private static final int BYTES_PER_JSON_BYTE = 8;

  /** A set, and about the heap that it does not share with the one before. */
  private record Version(Definitions definitions, long bytes) {}

  private final Store store;

  /** Newest first. Those of the running block are here before their revisions can be read. */
  private volatile List<Version> versions;

  /** The last answer of {@link #forLabelsInUse}, and what it was made from. */
  private record Narrowed(Definitions general, long schemaVersion, Definitions answer) {}

  private volatile @Nullable Narrowed narrowed;

  /** Gives the names that this node puts in place of stored ones that await an upgrade. */
  private volatile @Nullable Function<Definitions, Map<String, Definition>> overlay;

  /** The last answer of {@link #withOverlay}, and what it was made from. */
  private record Overlaid(Definitions stored, Definitions answer) {}

  private volatile @Nullable Overlaid overlaid;

  DefinitionHistory(Store store) {
    this.store = store;
    Definitions named = load(store.registers);
    var constraints = ConstraintCodec.decodeAll(store.registers.get(Register.CONSTRAINTS));
    versions = List.of(new Version(named.constrained(named.revision(), constraints), 0));
  }

  /** As {@link dev.abreast.graph.Graph#overlayDefinitions}. */
  public void setOverlay(Function<Definitions, Map<String, Definition>> replacements) {
    overlay = replacements;
  }

  /** Those in force at a revision that has been published, or null if they are forgotten. */
  public @Nullable Definitions at(long revision) {
    Definitions stored = storedAt(revision);
    return stored == null ? null : forLabelsInUse(withOverlay(stored));
  }

  /** The same as the log has them. */
  public @Nullable Definitions storedAt(long revision) {
    List<Version> all = versions;
    for (int i = 0; i < all.size(); i++) {
      if (all.get(i).definitions.revision() <= revision) {
        return all.get(i).definitions;
      }
    }
    return null;
  }

  @SuppressWarnings("ReferenceEquality") // Comparing them would take as long as the work saved.
  private Definitions withOverlay(Definitions stored) {
    var replacements = stored.awaitUpgrade() ? overlay : null;
    if (replacements == null) {
      return stored;
    }
    Overlaid known = overlaid;
    if (known == null || known.stored != stored) {
      known = new Overlaid(stored, stored.overlaid(replacements.apply(stored)));
      overlaid = known;
    }
    return known.answer;
  }

  /** Tells the policies which labels share a vertex or end an edge, at any revision in history. */
  @SuppressWarnings("ReferenceEquality") // Comparing them would take as long as the work saved.
  private Definitions forLabelsInUse(Definitions general) {
    if (general.policies().isEmpty()) {
      return general;
    }
    OtherLabels others = store.otherLabelsInHistory;
    // An owner may be the number of a refused label, which the next new label takes over.
    long version =
        others.version()
            + store.owners.changes()
            + store.labels.acceptedSize()
            + store.labels.epoch()
            + store.types.epoch();
    Narrowed known = narrowed;
    if (known == null || known.general != general || known.schemaVersion != version) {
      Set<String> mixed = new HashSet<>(others.all().toList());
      List.copyOf(mixed).forEach(label -> mixed.addAll(others.carriersOf(label)));
      Set<String> types = general.policies().types().keySet();
      var ends = new EdgeEnds(onlyOwners(types, Direction.OUT), onlyOwners(types, Direction.IN));
      Policies form = general.policies().whereMixed(mixed, ends);
      // Every group checks its members again when it is given other definitions.
      boolean isSame =
          known != null && known.general == general && known.answer.policies().equals(form);
      known =
          new Narrowed(
              general, version, known != null && isSame ? known.answer : general.with(form));
      narrowed = known;
    }
    return known.answer;
  }

  private Map<String, String> onlyOwners(Set<String> types, Direction direction) {
    Map<String, String> labels = new HashMap<>();
    for (String type : types) {
      Names.Entry entry = store.types.find(Name.of(type));
      int label =
          entry == null ? -1 : store.owners.onlyLabel(EdgeLists.code(entry.number, direction));
      // Any other number may get a new name while it is being read.
      if (label >= 0 && label < Names.PERMANENT) {
        labels.put(type, store.labels.get(label).name.text());
      }
    }
    return labels;
  }

  /** Refuses, for now, a commit whose names were replaced by what they no longer stand for. */
  @Nullable Failure checkExpansion(EncodedCommit commit) {
    if (commit.request != null && commit.request.isLookUp()) {
      return Definitions.OUTDATED;
    }
    long newest = versions.getFirst().definitions.revision();
    return commit.definitionsRevision == EncodedCommit.USES_NO_NAME
            || commit.definitionsRevision == (newest == 0 ? CommitFormat.NEVER_DEFINED : newest)
        ? null
        : Definitions.OUTDATED;
  }

  /** Applies a commit that {@link EncodedCommit#isDefinition}, unless it returns a failure. */
  @Nullable Failure apply(EncodedCommit commit, long revision) {
    Definitions old = versions.getFirst().definitions;
    var changed = new HashMap<String, Definition>();
    var byName = new TreeMap<String, Definitions.Entry>();
    if (commit.in.seek(commit.changesAt).readByte() != CommitFormat.REPLACES_ALL_DEFINITIONS) {
      byName.putAll(old.byName());
    }
    DefinitionJson.decode(commit.in.data, commit.in.at, commit.guardsAt)
        .forEach((name, definition) -> {
          if (definition == null) {
            byName.remove(name);
          } else if (definition.equals(old.find(name))) {
            byName.put(name, Objects.requireNonNull(old.byName().get(name)));
          } else {
            byName.put(name, new Definitions.Entry(definition, revision));
            changed.put(name, definition);
          }
        });
    Definitions next = old.next(revision, byName, store.level);
    byte[] json = DefinitionJson.encode(next.all());
    if (json.length > Limits.DEFINITION_BYTES) {
      return new Failure(
          ErrorCode.TOO_LARGE,
          "all definitions together would have %d bytes, past the limit of %d"
              .formatted(json.length, Limits.DEFINITION_BYTES));
    }
    save(next, json);
    if (store.level.marksDefinitions()) {
      store.registers.set(Register.DEFINED_AT_LEVEL, new byte[] {(byte) store.level.number()});
    }
    add(
        new Version(
            next,
            BYTES_PER_NAME * (byName.size() + 4L)
                + (long) BYTES_PER_JSON_BYTE * DefinitionJson.encode(changed).length));
    return null;
  }

  private void save(Definitions next, byte[] json) {
    Bytes saved = new Bytes().writeLong(next.revision()).writeSized(json);
    next.byName().values().forEach(entry -> saved.writeLong(entry.revision()));
    store.registers.set(Register.DEFINITIONS, saved.toArray());
  }

  /** The newest constraints, which may not have been published yet. */
  SortedMap<String, Constraint> constraints() {
    return versions.getFirst().definitions.constraints();
  }

  /** Puts these constraints in force, in place of all others. */
  void constrain(SortedMap<String, Constraint> constraints, long revision) {
    Definitions next = versions.getFirst().definitions.constrained(revision, constraints);
    save(next, DefinitionJson.encode(next.all()));
    store.registers.set(Register.CONSTRAINTS, ConstraintCodec.encodeAll(constraints));
    add(new Version(next, BYTES_PER_NAME * (constraints.size() + 4L)));
  }

  private void add(Version next) {
    long published = store.history.head().revision();
    var kept = new ArrayList<>(List.of(next));
    long bytes = 0;
    int readable = 0;
    for (Version version : versions) {
      bytes += version.bytes;
      boolean isInHistory = kept.getLast().definitions.revision() > store.horizon.revision();
      if (version.definitions.revision() <= published
          && ++readable > LEAST_KEPT
          && (!isInHistory || bytes > MOST_BYTES)) {
        break;
      }
      kept.add(version);
    }
    versions = kept;
  }

  /** The names that a checkpoint's registers hold, without the constraints. */
  public static Definitions load(Registers registers) {
    byte[] saved = registers.get(Register.DEFINITIONS);
    if (saved.length == 0) {
      return Definitions.NONE;
    }
    Bytes in = new Bytes(0).wrap(saved);
    long revision = in.readLong();
    int from = in.skipSized();
    var byName = new TreeMap<String, Definitions.Entry>();
    DefinitionJson.decode(saved, from, in.at)
        .forEach((name, definition) ->
            byName.put(
                name, new Definitions.Entry(Objects.requireNonNull(definition), in.readLong())));
    return new Definitions(revision, byName, registers.get(Register.DEFINED_AT_LEVEL).length == 0);
  }
}
