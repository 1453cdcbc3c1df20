package dev.abreast.client;

import dev.abreast.model.AbreastException;
import dev.abreast.model.ErrorCode;
import dev.abreast.protocol.Protocol;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A revision, with as much as is known of the history that it belongs to.
 *
 * @param mark that of the revision, or {@link Protocol#NONE}
 */
record Place(@Nullable String cluster, long revision, long mark) {
  private static final Pattern TEXT = Pattern.compile("(?:(.+):)?([0-9]{1,15})(?:@([0-9]{1,15}))?");

  /** Takes a revision's digits too. */
  static Place parse(String text) {
    Matcher parts = TEXT.matcher(text);
    if (!parts.matches()) {
      throw new AbreastException(
          ErrorCode.BAD_REQUEST, "\"" + text + "\" is neither a revision nor the place of one");
    }
    long mark = parts.group(3) == null ? Protocol.NONE : Long.parseLong(parts.group(3));
    return new Place(parts.group(1), Long.parseLong(parts.group(2)), mark);
  }
}
