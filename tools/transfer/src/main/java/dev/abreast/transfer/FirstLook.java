package dev.abreast.transfer;

import dev.abreast.client.Client;
import dev.abreast.model.Member;
import java.lang.management.ManagementFactory;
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

  public FirstLook(Client client) {
    revision = revisionOf(client);
    bookmarks = Bookmark.readAll(client);
  }

  static long revisionOf(Client client) {
    return client.query(Map.of("q", new Member("RETURN 1"))).join().revision();
  }
}
