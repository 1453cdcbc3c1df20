package dev.abreast.graph.constraint;

/**
 * What a part of a condition gives, from feature level 13, if it can't be computed. Unlike null, no
 * {@code coalesce}, {@code CASE} or {@code IS NULL} turns it into a value.
 */
enum Undefined {
  NO_BOOLEAN("a test needs a boolean"),
  NO_LIST("IN needs a list"),
  NO_SIZE("size() needs a string or a list"),
  OUT_OF_RANGE("it divides by zero, or a result is too large"),
  NO_NUMBER("its arithmetic needs numbers, or other values that go together");

  final String cause;

  Undefined(String cause) {
    this.cause = cause;
  }
}
