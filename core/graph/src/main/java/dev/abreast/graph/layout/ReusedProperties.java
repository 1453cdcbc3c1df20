package dev.abreast.graph.layout;

import dev.abreast.graph.memory.Scale;
import java.lang.ref.WeakReference;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a reader's {@link Properties} from one use to the next. They have room for the longest
 * value that was ever read through them, and there are many readers. So once they have viewed long
 * ones, the collector may take them.
 */
public final class ReusedProperties {
  private static final int MOST_KEPT_BYTES = Scale.of(16 << 10, 24);

  private @Nullable Properties small;
  private @Nullable WeakReference<Properties> bulky;

  /** Those that were last kept, if they are still there. */
  public @Nullable Properties last() {
    return bulky == null ? small : bulky.get();
  }

  /**
   * The same, or else new ones. The caller opens them, and then has them {@linkplain #keep kept}.
   */
  public Properties take() {
    Properties last = last();
    if (last != null) {
      return last;
    }
    bulky = null;
    small = new Properties();
    return small;
  }

  /** Gives up those that were last kept, and returns them if they are still there. */
  public @Nullable Properties discard() {
    Properties last = last();
    small = null;
    bulky = null;
    return last;
  }

  /** Keeps those that were taken, and returns them. */
  public Properties keep(Properties opened) {
    if (bulky == null && opened.length() > MOST_KEPT_BYTES) {
      bulky = new WeakReference<>(opened);
      small = null;
    }
    return opened;
  }
}
