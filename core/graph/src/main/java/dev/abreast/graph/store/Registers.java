package dev.abreast.graph.store;

import dev.abreast.graph.memory.Bytes;
import java.io.IOException;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.Map;

/**
 * Replicated state that is not part of the graph, as one array of bytes for each {@link Register}.
 * Every checkpoint from feature level 2 on holds all of it. Only the graph's writer sets a
 * register, and any thread may read one. A refused commit does not take a write back.
 */
@SuppressWarnings("EnumOrdinal") // Register documents its order as part of the format.
public final class Registers {
  private static final byte[] EMPTY = {};

  /**
   * This is a stored format: only append. A register whose layout changes becomes a new one, with a
   * new feature level.
   */
  public enum Register {
    /** The graph's limit, in bytes. */
    LIMIT,

    /** The newest commit that each node has passed on. It is current only in a checkpoint. */
    ORIGINS,
    /** The steps that queries have taken beyond their share. It is current only in a checkpoint. */
    QUERY_DEBT,
    /** The property indexes that commits' queries use, and how far each has been paid for. */
    QUERY_INDEXES,

    /** The named queries and writes. */
    DEFINITIONS,

    /** The parts of staged commits that wait for their last. It is set only for a checkpoint. */
    STAGES,

    /** The steps that refused commits have taken. It is current only in a checkpoint. */
    REFUSAL_DEBT,

    /** The smallest voter's heap, in bytes. */
    HEAP,

    /** The steps that guards' searches have taken, from feature level 3. It is as REFUSAL_DEBT. */
    SEARCH_DEBT,

    /** What consoles' subjects have used, from feature level 4. It is set only for a checkpoint. */
    SUBJECTS,

    /** What those subjects owe for refused work, from feature level 5. It is as SUBJECTS. */
    SUBJECT_REFUSALS,
    /** The position and the trail, from feature level 7. It is current only in a checkpoint. */
    TURNS,

    /** The constraints by name, from feature level 8. */
    CONSTRAINTS,

    /** The constraints that are on trial, from feature level 8. It is set only for a checkpoint. */
    TRIALS,

    /** Two revisions by which names age, from feature level 10. */
    REUSE_CLOCK,

    /** The jobs, from feature level 11. It is current only in a checkpoint. */
    JOBS,

    /** The level at which the named queries and writes were last stored, from feature level 11. */
    DEFINED_AT_LEVEL
  }

  private volatile Map<Register, byte[]> values = new EnumMap<>(Register.class);

  /** The register's bytes, which nobody may change. They are empty until it is set. */
  public byte[] get(Register register) {
    return values.getOrDefault(register, EMPTY);
  }

  /** Takes over {@code value}. */
  public void set(Register register, byte[] value) {
    Map<Register, byte[]> changed = new EnumMap<>(values);
    changed.put(register, value);
    values = changed;
  }

  /** For each register that is set: its number, its length and its bytes. */
  public Bytes encode() {
    Bytes out = new Bytes();
    values.forEach((register, value) -> out.writeVarint(register.ordinal()).writeSized(value));
    return out;
  }

  /** Reads what {@link #encode} wrote. */
  public void load(Bytes in) throws IOException {
    while (in.hasMore()) {
      int number = in.readVarint();
      if (number >= Register.values().length) {
        throw new IOException("a newer version of Abreast wrote register " + number);
      }
      int from = in.skipSized();
      set(Register.values()[number], Arrays.copyOfRange(in.data, from, in.at));
    }
  }
}
