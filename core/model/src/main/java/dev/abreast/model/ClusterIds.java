package dev.abreast.model;

import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A cluster's id is 16 hexadecimal digits. A recovered cluster's starts with the digits of the
 * cluster that it replaces and a hyphen, so every node of it knows which that was.
 *
 * <p>A node's URL may end in {@code /cluster/ID}. It then stands for that cluster alone.
 */
public final class ClusterIds {
  private static final String SEGMENT = "/cluster/";
  private static final String ID = "((?:[0-9a-f]{16}-)?[0-9a-f]{16})";
  private static final Pattern IN_URL = Pattern.compile(SEGMENT + ID + "(/v1/ws)?/*$");
  private static final Pattern IN_PATH = Pattern.compile("^" + SEGMENT + ID + "(?=/|$)");

  private ClusterIds() {}

  /** The id of a cluster that replaces {@code former}, given newly drawn digits. */
  public static String successor(String former, String digits) {
    return digitsOf(former) + "-" + digits;
  }

  /** The same id with other digits of its own. It replaces the same cluster, if any. */
  public static String withDigits(String id, String digits) {
    return id.substring(0, id.indexOf('-') + 1) + digits;
  }

  /** Whether the cluster with this id has replaced {@code former}. */
  public static boolean replaces(String id, String former) {
    return id.startsWith(digitsOf(former) + "-");
  }

  private static String digitsOf(String id) {
    return id.substring(id.indexOf('-') + 1);
  }

  /** A node's URL that stands for this cluster alone. */
  public static String url(String node, String id) {
    return node + SEGMENT + id;
  }

  /** The URL of the node itself, with no cluster in it. */
  public static String nodeOf(String url) {
    return IN_URL.matcher(url.strip()).replaceFirst("");
  }

  /**
   * The cluster that these URLs name, or else {@code given}.
   *
   * @throws IllegalArgumentException if they disagree
   */
  public static @Nullable String namedBy(List<String> urls, @Nullable String given) {
    String id = given;
    for (String url : urls) {
      Matcher named = IN_URL.matcher(url.strip());
      if (named.find()) {
        if (id != null && !id.equals(named.group(1))) {
          throw new IllegalArgumentException(url + " names another cluster than " + id);
        }
        id = named.group(1);
      }
    }
    return id;
  }

  /** The cluster that a request's path starts with, if any. */
  public static @Nullable String inPath(String path) {
    if (!path.startsWith(SEGMENT)) {
      return null;
    }
    Matcher named = IN_PATH.matcher(path);
    return named.find() ? named.group(1) : null;
  }

  /** The rest of a request's path. */
  public static String routeOf(String path) {
    String id = inPath(path);
    if (id == null) {
      return path;
    }
    String rest = path.substring(SEGMENT.length() + id.length());
    return rest.isEmpty() ? "/" : rest;
  }
}
