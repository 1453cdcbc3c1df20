package dev.abreast.model;

/** A commit is durable on a majority of the voters, at this revision and time. */
public record Committed(long revision, long timeMillis) implements Outcome {}
