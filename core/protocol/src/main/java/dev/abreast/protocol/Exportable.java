package dev.abreast.protocol;

import dev.abreast.model.AbreastException;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Limits;
import dev.abreast.model.Update;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Tells whether a value would fit a request again. A client may spell a time or a point more
 * briefly than an export does, and a value that fits only so could never be imported.
 */
public final class Exportable {
  /** No number, time or point takes more as JSON. */
  private static final int MOST_SCALAR_BYTES = 128;

  private static final int ESCAPE_BYTES = 6;

  /** Leaves room for the rest of any change. */
  private static final int SURELY_SMALL_BYTES = Limits.REQUEST_BYTES - (64 << 10);

  private Exportable() {}

  /** Whether a commit of only this change fits a request. */
  public static boolean fits(Change change) {
    return ShortNumbers.fit(out -> CommitWriter.fields(out, Commit.of(change)));
  }

  /** Throws {@code too_large} if a plain change sets a value that an export could not hold. */
  public static void require(Change change) {
    if (change instanceof Change.Put put) {
      require(put.update(), one -> new Change.Put(put.vertex(), one));
    } else if (change instanceof Change.Link link) {
      require(link.update(), one -> new Change.Link(link.edge(), one));
    }
  }

  private static void require(Update update, Function<Update, Change> changeOf) {
    update
        .set()
        .forEach((name, value) -> {
          if (mostBytes(value) > SURELY_SMALL_BYTES
              && !fits(changeOf.apply(Update.setting(Collections.singletonMap(name, value))))) {
            throw new AbreastException(
                ErrorCode.TOO_LARGE,
                "the property \"%s\" takes over %d MiB as an export spells it"
                    .formatted(JsonInput.shown(name), Limits.REQUEST_BYTES >> 20));
          }
        });
  }

  private static long mostBytes(@Nullable Object value) {
    long bytes = MOST_SCALAR_BYTES;
    if (value instanceof String text) {
      bytes += (long) ESCAPE_BYTES * text.length();
    } else if (value instanceof List<?> list) {
      for (Object element : list) {
        bytes += mostBytes(element);
      }
    }
    return bytes;
  }
}
