package dev.abreast.live.console;

import dev.abreast.graph.Definitions;
import dev.abreast.live.terms.Caller;

/**
 * What gives members their meaning. One that was taken before they were resolved, and still holds,
 * shows that they are current without a look at any.
 */
record Binding(Caller caller, Definitions definitions) {
  @SuppressWarnings(
      "ReferenceEquality") // Each token makes a new caller, and each define a new set.
  boolean isOf(Caller otherCaller, Definitions otherDefinitions) {
    return caller == otherCaller && definitions == otherDefinitions;
  }
}
