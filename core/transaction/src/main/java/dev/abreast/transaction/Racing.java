package dev.abreast.transaction;

/** How long a commit tries the rival plans of a pattern. Each is tried if the one before fails. */
public enum Racing {
  /** For some thousands of steps. The plan that follows the text then goes on alone. */
  BRIEF,

  /** Not at all, since a lost race may have taken the steps that were lacking. */
  NONE,

  /** Until one of the plans has won, or the budget is used up. */
  PATIENT
}
