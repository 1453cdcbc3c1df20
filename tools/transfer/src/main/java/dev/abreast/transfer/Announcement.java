package dev.abreast.transfer;

import java.io.IOException;

/** Tells the user that all is done. If it throws, the same command will do nothing twice. */
public interface Announcement {
  /** {@code result} is a load's last revision, or an update's count. */
  void make(long result) throws IOException;
}
