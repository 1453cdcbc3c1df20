package dev.abreast.replication.voter;

import dev.abreast.model.BrokenInvariant;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** What one log entry holds: the leader's time, and encoded commits. */
record Entry(long timeMillis, List<byte[]> commits) {
  private static final byte VERSION = 1;

  static Entry decode(ByteBuffer bytes) {
    BrokenInvariant.check(
        bytes.get() == VERSION, "a newer version of Abreast wrote this log entry");
    long timeMillis = bytes.getLong();
    int count = bytes.getInt();
    List<byte[]> commits = new ArrayList<>(count);
    for (int i = 0; i < count; i++) {
      byte[] commit = new byte[bytes.getInt()];
      bytes.get(commit);
      commits.add(commit);
    }
    return new Entry(timeMillis, commits);
  }

  /** The bytes that these commits take in an entry. */
  static int bytesOf(List<byte[]> commits) {
    int bytes = 0;
    for (byte[] commit : commits) {
      bytes += Integer.BYTES + commit.length;
    }
    return bytes;
  }

  ByteBuffer encode() {
    ByteBuffer bytes = ByteBuffer.allocate(1 + Long.BYTES + Integer.BYTES + bytesOf(commits));
    bytes.put(VERSION).putLong(timeMillis).putInt(commits.size());
    for (byte[] commit : commits) {
      bytes.putInt(commit.length).put(commit);
    }
    return bytes.flip();
  }
}
