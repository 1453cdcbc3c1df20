package dev.abreast.cypher;

import dev.abreast.cypher.check.Checker;
import dev.abreast.cypher.syntax.Syntax;
import dev.abreast.cypher.value.Edition;
import dev.abreast.model.Cache;

/** Parses and checks queries. Any thread may call it. */
public final class Cypher {
  private static final int CACHED_CHARS = 1 << 20;

  private static final Cache<String, Query> recent = new Cache<>(CACHED_CHARS);

  private static final String STRICT_ENDING = "\n// A permission that fails is an error.";

  private Cypher() {}

  /**
   * The same query, in which a permission that fails is an error, and doesn't reject its row. That
   * is for whoever relies on there being no row. It is another text, so it shares no plan or view.
   */
  public static String strictly(String text) {
    return text + STRICT_ENDING;
  }

  /**
   * Returns the checked query. Recent texts are cached.
   *
   * @throws AbreastException {@code bad_query}, {@code unsupported} or {@code too_large}, with the
   *     line and column
   */
  public static Query parse(String text) {
    Query query = recent.get(text);
    if (query == null) {
      query = parse(text, Edition.NEWEST);
      recent.put(text, query, text.length());
    }
    return query;
  }

  /** Returns a query as an edition means it, and caches nothing. */
  public static Query parse(String text, Edition edition) {
    return Checker.check(Syntax.parse(text), edition, text.endsWith(STRICT_ENDING));
  }

  /**
   * Returns a checked statement that may write. It throws as {@link #parse(String)} does, and
   * caches nothing.
   */
  public static WritingQuery parseWriting(String text) {
    return parseWriting(text, Edition.NEWEST);
  }

  public static WritingQuery parseWriting(String text, Edition edition) {
    return Checker.check(Syntax.parseWriting(text), edition);
  }
}
