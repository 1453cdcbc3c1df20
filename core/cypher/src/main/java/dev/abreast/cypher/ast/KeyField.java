package dev.abreast.cypher.ast;

import org.jspecify.annotations.Nullable;

/**
 * Names what an index can group vertices by: a property, each element of a list, or a further
 * label. A property goes by its own name, and the others by names that no property may have. The
 * log stores these names.
 */
public final class KeyField {
  private static final String ELEMENTS = "\0\uFFFFe";
  private static final String LABEL = "\0\uFFFFl";

  private KeyField() {}

  /** A list that is too long for an index, or a value that is no list, is in the group of null. */
  public static String ofElements(String property) {
    return ELEMENTS + property;
  }

  /** Its value is true for a vertex with that label, and null for any other. */
  public static String ofLabel(String label) {
    return LABEL + label;
  }

  public static boolean isOfElements(String field) {
    return field.startsWith(ELEMENTS);
  }

  /** The further label that a field stands for, if any. */
  public static @Nullable String labelIn(String field) {
    return field.startsWith(LABEL) ? field.substring(LABEL.length()) : null;
  }

  /** The property that a field reads, unless it stands for a label. */
  public static String propertyIn(String field) {
    return isOfElements(field) ? field.substring(ELEMENTS.length()) : field;
  }
}
