package dev.abreast.graph;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The labels that vertices have besides their first. Each is stored as a hidden property, so
 * history, indexes and watches need nothing more. That property's name also has the vertex's first
 * label, so the dictionary of names tells where to look for a label: under these <em>carriers</em>.
 *
 * <p>The graph's writer changes an instance, and any thread reads it. That of a snapshot knows at
 * least the carriers of every revision in history.
 */
public final class OtherLabels {
  /** No other name may start with this. */
  static final String PREFIX = "\0\uFFFF";

  private static final Pattern LENGTH = Pattern.compile("(\\d{1,3}):");

  private final Map<String, Set<String>> carriers = new ConcurrentHashMap<>();
  private final AtomicLong version = new AtomicLong();

  /** The name of the property that is true where a vertex of the first label has the other. */
  public static String property(String first, String other) {
    return PREFIX + first.length() + ":" + first + other;
  }

  /** The other label that a property's name stands for, or null if it is an ordinary name. */
  public static @Nullable String labelIn(String property) {
    int end = endOfFirst(property);
    return end < 0 ? null : property.substring(end);
  }

  /** The first label in the name of a property that stands for another. */
  public static String firstIn(String property) {
    return property.substring(property.indexOf(':') + 1, endOfFirst(property));
  }

  /** The first labels of the vertices that may have this one too, sorted. */
  public List<String> carriersOf(String label) {
    Set<String> firsts = carriers.get(label);
    return firsts == null ? List.of() : firsts.stream().sorted().toList();
  }

  /** Whether a first label is among them. */
  public boolean isCarrier(String first, String label) {
    return carriers.getOrDefault(label, Set.of()).contains(first);
  }

  /** How many those are. */
  public int countCarriersOf(String label) {
    return carriers.getOrDefault(label, Set.of()).size();
  }

  /** The labels that have carriers. */
  public Stream<String> all() {
    return carriers.keySet().stream();
  }

  /** Whether no vertex has had a second label. */
  public boolean isEmpty() {
    return carriers.isEmpty();
  }

  /** Rises after any label's carriers have changed. */
  public long version() {
    return version.get();
  }

  /** For the writer: a name has come into the dictionary of properties, or has left it. */
  public void note(String property, boolean isKnown) {
    int end = endOfFirst(property);
    if (end < 0) {
      return;
    }
    String first = firstIn(property);
    carriers.compute(
        property.substring(end),
        (_, known) -> {
          Set<String> firsts = known != null ? known : ConcurrentHashMap.newKeySet();
          var _ = isKnown ? firsts.add(first) : firsts.remove(first);
          return firsts.isEmpty() ? null : firsts;
        });
    version.incrementAndGet();
  }

  /** For the writer: these are all such names in the dictionary. */
  public void noteOnly(List<String> properties) {
    carriers.clear();
    properties.forEach(property -> note(property, true));
  }

  private static int endOfFirst(String property) {
    if (!property.startsWith(PREFIX)) {
      return -1;
    }
    Matcher length = LENGTH.matcher(property).region(PREFIX.length(), property.length());
    int end = length.lookingAt() ? length.end() + Integer.parseInt(length.group(1)) : -1;
    return end <= property.length() ? end : -1;
  }
}
