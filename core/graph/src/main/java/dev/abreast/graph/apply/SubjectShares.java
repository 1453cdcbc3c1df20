package dev.abreast.graph.apply;

import static dev.abreast.graph.Envelope.NO_SUBJECT;

import dev.abreast.graph.FeatureLevel;
import dev.abreast.graph.memory.Bytes;
import dev.abreast.graph.store.Registers;
import dev.abreast.graph.store.Registers.Register;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;

/**
 * Keeps each console's subject to a share of what the log has for all: its time for Cypher and for
 * refused work, the kept outcomes, and the writer names. It counts from the log alone, so a subject
 * has one share however many nodes it uses. Commits name their subject from feature level 4, and
 * those that name none are neither counted nor held back.
 *
 * <p>A share of room is a multiple of what is still free, so any number of subjects leave some.
 */
final class SubjectShares {
  static final Failure TOO_MANY_OUTCOMES =
      new Failure(
              ErrorCode.OVERLOADED,
              "what this token's subject has lately had returned takes its share of the table of"
                  + " recent outcomes; wait, or have its writes return less")
          .retryAfter(1000);

  static final Failure TOO_MANY_NAMES =
      new Failure(
              ErrorCode.OVERLOADED,
              "this token's subject has used its share of the writer names; keep one client for"
                  + " many commits")
          .retryAfter(1000);

  /** What subjects took in this period and the last, which covers all that they can still hold. */
  private static final class Recent {
    final long periodMillis;
    SubjectTally current = new SubjectTally();
    SubjectTally previous = new SubjectTally();

    Recent(long periodMillis) {
      this.periodMillis = periodMillis;
    }

    long of(long subject) {
      return current.of(subject) + previous.of(subject);
    }

    void age(long fromMillis, long toMillis) {
      long periods = toMillis / periodMillis - fromMillis / periodMillis;
      if (periods > 0) {
        previous = periods == 1 ? current : new SubjectTally();
        current = new SubjectTally();
      }
    }
  }

  final SubjectDebts queryDebts = new SubjectDebts();

  /** These two are of {@link RefusedWork}, from feature level 5. */
  final SubjectDebts refusalDebts = new SubjectDebts();

  final SubjectDebts searchDebts = new SubjectDebts();

  private final Registers registers;
  private final Recent outcomeBytes = new Recent(RetryTable.OUTCOME_MILLIS);
  private final Recent nameBytes = new Recent(WriterNames.LIFE_MILLIS);

  SubjectShares(Registers registers) {
    this.registers = registers;
  }

  /** Once a checkpoint's registers have been read. */
  void load() {
    Bytes in = new Bytes(0).wrap(registers.get(Register.SUBJECTS));
    if (in.hasMore()) {
      queryDebts.read(in);
      for (SubjectTally tally : tallies()) {
        tally.read(in);
      }
    }
    in = new Bytes(0).wrap(registers.get(Register.SUBJECT_REFUSALS));
    if (in.hasMore()) {
      refusalDebts.read(in);
      searchDebts.read(in);
    }
  }

  /** Only a voter's checkpoint has the outcomes, names and age that this goes by. */
  void save(boolean isForVoter, FeatureLevel level) {
    Bytes out = new Bytes();
    if (isForVoter) {
      queryDebts.write(out);
      for (SubjectTally tally : tallies()) {
        tally.write(out);
      }
    }
    registers.set(Register.SUBJECTS, out.toArray());
    if (level.atLeast(FeatureLevel.FIVE)) {
      out = new Bytes();
      if (isForVoter) {
        refusalDebts.write(out);
        searchDebts.write(out);
      }
      registers.set(Register.SUBJECT_REFUSALS, out.toArray());
    }
  }

  private SubjectTally[] tallies() {
    return new SubjectTally[] {
      outcomeBytes.current, outcomeBytes.previous, nameBytes.current, nameBytes.previous
    };
  }

  /**
   * Lets time pass, on the clock of the {@link RetryTable}.
   *
   * @param passedMillis with any pause that this clock leaves out
   */
  void age(long fromMillis, long toMillis, long passedMillis) {
    outcomeBytes.age(fromMillis, toMillis);
    nameBytes.age(fromMillis, toMillis);
    queryDebts.pay(passedMillis);
    refusalDebts.pay(passedMillis);
    searchDebts.pay(passedMillis);
  }

  void addOutcome(long subject, long bytes) {
    add(outcomeBytes.current, subject, bytes);
  }

  /** One subject alone may take two thirds. */
  boolean hasRoomForOutcome(long subject, long freeBytes) {
    return outcomeBytes.of(subject) / 2 <= Math.max(0, freeBytes);
  }

  /** A name counts once in each period in which it is used. */
  void addName(long subject, long bytes) {
    add(nameBytes.current, subject, bytes);
  }

  /** One subject alone may take only a fifth, since names take room from the data too. */
  boolean hasRoomForName(long subject, long freeBytes) {
    return nameBytes.of(subject) <= freeBytes / 4;
  }

  private static void add(SubjectTally tally, long subject, long amount) {
    if (subject != NO_SUBJECT) {
      tally.add(subject, amount);
    }
  }
}
