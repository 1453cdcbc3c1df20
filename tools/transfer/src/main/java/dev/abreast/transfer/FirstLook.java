package dev.abreast.transfer;

import dev.abreast.client.Client;
import dev.abreast.model.Member;
import dev.abreast.protocol.Protocol;
import java.lang.management.ManagementFactory;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;

/**
 * The imports that were unfinished when a command began. One of them may end, and take its bookmark
 * with it, while the command is still checking its files.
 */
public final class FirstLook {
  /** The bookmarks are of this revision or a later one. */
  final long revision;

  final List<Bookmark> bookmarks;

  /** When this process began, which may be long before it could connect. */
  final long startMillis = ManagementFactory.getRuntimeMXBean().getStartTime();

  private final InstantSource clock;
  private long awakeMillis;

  /** {@code clock} must go on while the machine sleeps. */
  public FirstLook(Client client, InstantSource clock) {
    this.clock = clock;
    awakeMillis = startMillis;
    revision = revisionOf(client);
    bookmarks = Bookmark.readAll(client);
  }

  /**
   * Throws if so long has passed since the last call, or since the process began, that the cluster
   * may have forgotten the writers of a run that ended meanwhile.
   */
  void requireNoLongPause() {
    long nowMillis = clock.millis();
    if (nowMillis - awakeMillis > Protocol.RESEND_MILLIS) {
      throw new IllegalArgumentException(
          "this import has stood still for so long that it can't tell whether another run has loaded its files meanwhile. If none has, run the same command again to go on");
    }
    awakeMillis = nowMillis;
  }

  static long revisionOf(Client client) {
    return client.query(Map.of("q", new Member("RETURN 1"))).join().revision();
  }
}
