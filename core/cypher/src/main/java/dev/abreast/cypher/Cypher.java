package dev.abreast.cypher;

import dev.abreast.cypher.check.Checker;
import dev.abreast.cypher.syntax.Syntax;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/** Parses and checks queries. Any thread may call it. */
public final class Cypher {
  /** The cache is emptied when its texts pass this length: the few that matter are soon back. */
  private static final int CACHED_CHARS = 1 << 20;

  private static final Map<String, Query> recent = new ConcurrentHashMap<>();
  private static final AtomicLong recentChars = new AtomicLong();

  private Cypher() {}

  /**
   * Returns the checked query. Recent texts are cached.
   *
   * @throws AbreastException {@code bad_query}, {@code unsupported} or {@code too_large}, with the
   *     line and column
   */
  public static Query parse(String text) {
    Query query = recent.get(text);
    if (query == null) {
      query = Checker.check(Syntax.parse(text));
      if (recentChars.addAndGet(text.length()) > CACHED_CHARS) {
        recentChars.set(text.length());
        recent.clear();
      }
      recent.put(text, query);
    }
    return query;
  }

  /**
   * Returns a checked statement that may write. It throws as {@link #parse} does, and caches
   * nothing.
   */
  public static WritingQuery parseWriting(String text) {
    return Checker.check(Syntax.parseWriting(text));
  }
}
