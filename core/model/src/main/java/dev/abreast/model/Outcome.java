package dev.abreast.model;

/** The answer to a commit. */
public sealed interface Outcome permits Committed, Failure {}
