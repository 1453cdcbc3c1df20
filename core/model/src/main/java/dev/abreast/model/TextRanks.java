package dev.abreast.model;

/**
 * The part of {@link Ranks} for strings. A character has a <em>code</em> of one to three bytes, and
 * the codes of two strings compare as their code points do. A rank has room for seven bytes.
 */
public final class TextRanks {
  /** No rank depends on a later character. */
  public static final int MOST_CHARS = 128;

  private static final int RANKED_BYTES = 7;
  private static final int MOST_SHARED = MOST_CHARS - RANKED_BYTES;
  private static final int TAIL_BITS = 48;

  private TextRanks() {}

  /** As in UTF-8, once the surrogates have been moved after all other characters. */
  public static int code(char c) {
    if (c < 0x800) {
      return c < 0x80 ? c : 0xC080 | ((c >> 6) << 8) | (c & 0x3F);
    }
    int unit = c < Character.MIN_SURROGATE ? c : Character.isSurrogate(c) ? c + 0x2000 : c - 0x800;
    return 0xE08080 | ((unit >> 12) << 16) | (((unit >> 6) & 0x3F) << 8) | (unit & 0x3F);
  }

  public static int bytesOf(int code) {
    return code < 0x100 ? 1 : code < 0x10000 ? 2 : 3;
  }

  /** Seven bytes of the codes from a position on. After the text's end, each is {@code filler}. */
  public static long bytesFrom(String text, int from, int filler) {
    long bytes = 0;
    for (int i = from, room = RANKED_BYTES; room > 0; i++) {
      int code = i < text.length() ? code(text.charAt(i)) : filler;
      int length = bytesOf(code);
      int taken = Math.min(length, room);
      bytes = (bytes << (taken * Byte.SIZE)) | (code >> ((length - taken) * Byte.SIZE));
      room -= taken;
    }
    return bytes;
  }

  /** The greatest rank of any string that starts with this one. */
  public static long lastWithPrefix(String prefix) {
    return Ranks.of("") + bytesFrom(prefix, 0, 0xFF);
  }

  /** The length of the start that two strings share, as far as ranks may look. */
  public static int shared(String a, String b) {
    int most = Math.min(MOST_SHARED, Math.min(a.length(), b.length()));
    int length = 0;
    while (length < most && a.charAt(length) == b.charAt(length)) {
      length++;
    }
    return length;
  }

  /**
   * A rank that tells apart the strings near an origin, however long a start they share: it holds
   * how far the text agrees with the origin, and the six bytes that follow. It may be compared with
   * others of that origin, and with the ranks of anything but strings.
   */
  public static long around(String origin, String text) {
    int shared = shared(origin, text);
    long distance = 0;
    if (shared < Math.min(MOST_SHARED, origin.length())) {
      boolean isAfter =
          shared < text.length() && code(text.charAt(shared)) > code(origin.charAt(shared));
      distance = isAfter ? MOST_CHARS - shared : shared - MOST_CHARS;
    }
    return Ranks.of("") + (distance << TAIL_BITS) + (bytesFrom(text, shared, 0) >> Byte.SIZE);
  }

  /** What all strings start with that have this rank {@link #around} the origin. */
  public static String startOf(String origin, long rank) {
    long own = rank - Ranks.of("");
    int distance = (int) Math.abs(own >> TAIL_BITS);
    int shared = distance == 0 ? Math.min(MOST_SHARED, origin.length()) : MOST_CHARS - distance;
    StringBuilder text = new StringBuilder(origin.substring(0, shared));
    for (int left = TAIL_BITS; left > 0; ) {
      int lead = (int) (own >> (left - Byte.SIZE)) & 0xFF;
      int bits = (lead < 0x80 ? 1 : lead < 0xE0 ? 2 : 3) * Byte.SIZE;
      left -= bits;
      if (lead == 0 || left < 0) {
        break;
      }
      text.append(charOf((int) (own >> left) & ((1 << bits) - 1)));
    }
    return text.toString();
  }

  private static char charOf(int code) {
    int low = 0;
    for (int bit = 1 << 15; bit > 0; bit >>= 1) {
      low |= code(inOrder(low | bit)) <= code ? bit : 0;
    }
    return inOrder(low);
  }

  /** The character with so many before it. */
  private static char inOrder(int unit) {
    return (char) (unit < 0xD800 ? unit : unit < 0xF800 ? unit + 0x800 : unit - 0x2000);
  }
}
