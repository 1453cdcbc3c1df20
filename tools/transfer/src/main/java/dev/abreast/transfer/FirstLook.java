package dev.abreast.transfer;

import dev.abreast.client.Client;
import java.util.List;

/**
 * The imports that were unfinished when a command began. One of them may end, and take its bookmark
 * with it, while the command is still checking its files.
 */
public final class FirstLook {
  final List<Bookmark> bookmarks;

  public FirstLook(Client client) {
    bookmarks = Bookmark.readAll(client);
  }
}
