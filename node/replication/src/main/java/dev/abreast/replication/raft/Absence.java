package dev.abreast.replication.raft;

import dev.abreast.replication.peer.Address;

/**
 * What one of three voters says about another that has long been silent. See {@link Exclusion}.
 *
 * @param partnerNonce the process of the third voter that may rely on the exclusion, or 0
 */
record Absence(Address voter, Stage stage, long partnerNonce) {
  /** A stage travels as its name. */
  enum Stage {
    /** The speaker would exclude the voter, if its partner misses that one too. */
    MISSED,
    EXCLUDED,

    /** It is excluded, and the speaker's term and log cover all that its partner has promised. */
    VOUCHING,

    /** It answers again, and the speaker asks its partner to end the exclusion. */
    RETURNED
  }

  boolean isExcluded() {
    return stage == Stage.EXCLUDED || stage == Stage.VOUCHING;
  }
}
