package dev.abreast.model;

/** Names a commit so that sending it again is safe: the same key gets the first outcome. */
public record RetryKey(String writer, long seq) {}
