package dev.abreast.transfer;

import java.io.IOException;

/** Tells the user that all is loaded. If it throws, the same command will load nothing twice. */
public interface Announcement {
  void make(long revision) throws IOException;
}
