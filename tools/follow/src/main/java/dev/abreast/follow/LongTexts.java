package dev.abreast.follow;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;

/** Stands in for a text that is too long for an id, with its beginning and its digest. */
final class LongTexts {
  /** No text of PostgreSQL has this character, so none is mistaken for a shortened one. */
  private static final String CUT = "\0";

  private static final int KEPT_CODE_POINTS = 200;

  private LongTexts() {}

  static boolean isShortened(Object value) {
    return value instanceof String text && text.contains(CUT);
  }

  static String shortened(String text) {
    try {
      byte[] digest = MessageDigest.getInstance("SHA-256").digest(text.getBytes(UTF_8));
      int kept = Math.min(KEPT_CODE_POINTS, text.codePointCount(0, text.length()));
      return text.substring(0, text.offsetByCodePoints(0, kept))
          + CUT
          + HexFormat.of().formatHex(digest);
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }
}
