package dev.abreast.graph.apply;

import dev.abreast.graph.CommitFormat;
import dev.abreast.graph.Definitions;
import dev.abreast.graph.memory.Bytes;
import dev.abreast.graph.store.Registers.Register;
import dev.abreast.graph.store.Store;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import dev.abreast.model.Limits;
import dev.abreast.protocol.DefinitionJson;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The definitions at each recent revision. The newest are in a register: their revision, their
 * JSON, and each name's revision. Only the writer changes them, and any thread may read them.
 */
public final class DefinitionHistory {
  /** Of the sets that readers can see. */
  private static final int MOST_KEPT = 16;

  private final Store store;

  /** Newest first. Those of the running block are here before their revisions can be read. */
  private volatile List<Definitions> versions;

  DefinitionHistory(Store store) {
    this.store = store;
    versions = List.of(load(store.registers.get(Register.DEFINITIONS)));
  }

  /** Those in force at a revision that has been published, or null if they are forgotten. */
  public @Nullable Definitions at(long revision) {
    List<Definitions> all = versions;
    for (int i = 0; i < all.size(); i++) {
      if (all.get(i).revision() <= revision) {
        return all.get(i);
      }
    }
    return null;
  }

  /** Refuses, for now, a commit whose names were replaced by what they no longer stand for. */
  @Nullable Failure checkExpansion(EncodedCommit commit) {
    return commit.definitionsRevision == EncodedCommit.USES_NO_NAME
            || commit.definitionsRevision == versions.getFirst().revision()
        ? null
        : Definitions.OUTDATED;
  }

  /** Applies a commit that {@link EncodedCommit#isDefinition}, unless it returns a failure. */
  @Nullable Failure apply(EncodedCommit commit, long revision) {
    Definitions old = versions.getFirst();
    var byName = new TreeMap<String, Definitions.Entry>();
    if (commit.in.seek(commit.changesAt).readByte() != CommitFormat.REPLACES_ALL_DEFINITIONS) {
      byName.putAll(old.byName());
    }
    DefinitionJson.decode(commit.in.data, commit.in.at, commit.guardsAt)
        .forEach((name, definition) -> {
          if (definition == null) {
            byName.remove(name);
          } else {
            long since = definition.equals(old.find(name)) ? old.revisionOf(name) : revision;
            byName.put(name, new Definitions.Entry(definition, since));
          }
        });
    var next = new Definitions(revision, byName);
    byte[] json = DefinitionJson.encode(next.all());
    if (json.length > Limits.DEFINITION_BYTES) {
      return new Failure(
          ErrorCode.TOO_LARGE,
          "all definitions together would have %d bytes, past the limit of %d"
              .formatted(json.length, Limits.DEFINITION_BYTES));
    }
    Bytes saved = new Bytes().writeLong(revision).writeSized(json);
    byName.values().forEach(entry -> saved.writeLong(entry.revision()));
    store.registers.set(Register.DEFINITIONS, saved.toArray());
    add(next);
    return null;
  }

  private void add(Definitions next) {
    long published = store.history.head().revision();
    var kept = new ArrayList<>(List.of(next));
    versions.stream().filter(version -> version.revision() > published).forEach(kept::add);
    versions.stream()
        .filter(version -> version.revision() <= published)
        .limit(MOST_KEPT)
        .forEach(kept::add);
    versions = kept;
  }

  private static Definitions load(byte[] saved) {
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
    return new Definitions(revision, byName);
  }
}
