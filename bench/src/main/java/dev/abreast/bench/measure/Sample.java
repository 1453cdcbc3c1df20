package dev.abreast.bench.measure;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;

/** What a console host tells the coordinator. Consoles are numbered in the order of their file. */
public sealed interface Sample {
  /** A console has its first snapshot, {@code waitedNanos} after it subscribed. */
  record Joined(int console, long nanos, long waitedNanos) implements Sample {}

  /**
   * A console holds a later push.
   *
   * @param first negative if the push has none
   */
  record Pushed(int console, long nanos, long first, long revision, int bytes, boolean snapshot)
      implements Sample {}

  /** A console's node stopped serving it. Its next push ends the outage. */
  record Dropped(int console, long nanos, String reason) implements Sample {}

  /** A node stopped serving a console that had no snapshot yet. */
  record TurnedAway(int console, String reason) implements Sample {}

  /** A console holds a panel with other parameters, {@code waitedNanos} after it asked. */
  record Changed(int console, long nanos, long waitedNanos) implements Sample {}

  /** A node refused such a change, and the group goes on as it was. */
  record ChangeRefused(int console, String reason) implements Sample {}

  /**
   * A console that takes another's place has its snapshot, {@code waitedNanos} after it dialled.
   */
  record Replaced(int console, long nanos, long waitedNanos) implements Sample {}

  /** A console has ended for good. */
  record Lost(int console, long nanos, String reason) implements Sample {}

  /** A push was compared with a read, unless the read was refused. */
  record Checked(boolean compared) implements Sample {}

  /** The cluster broke a promise. */
  record Violation(String description) implements Sample {}

  /** Every console that connects before the traffic has joined or is lost. */
  record Ready() implements Sample {}

  /** The host's last sample. */
  record Finished(Vitals.Reading vitals) implements Sample {}

  default void write(DataOutput out) throws IOException {
    switch (this) {
      case Joined joined -> {
        writeHead(out, 'J', joined.console, joined.nanos);
        out.writeLong(joined.waitedNanos);
      }
      case Pushed pushed -> {
        writeHead(out, 'P', pushed.console, pushed.nanos);
        out.writeLong(pushed.first);
        out.writeLong(pushed.revision);
        out.writeInt(pushed.bytes);
        out.writeBoolean(pushed.snapshot);
      }
      case Dropped dropped -> {
        writeHead(out, 'D', dropped.console, dropped.nanos);
        writeText(out, dropped.reason);
      }
      case TurnedAway turned -> {
        out.writeByte('T');
        out.writeInt(turned.console);
        writeText(out, turned.reason);
      }
      case Changed changed -> {
        writeHead(out, 'M', changed.console, changed.nanos);
        out.writeLong(changed.waitedNanos);
      }
      case ChangeRefused refused -> {
        out.writeByte('X');
        out.writeInt(refused.console);
        writeText(out, refused.reason);
      }
      case Replaced replaced -> {
        writeHead(out, 'N', replaced.console, replaced.nanos);
        out.writeLong(replaced.waitedNanos);
      }
      case Lost lost -> {
        writeHead(out, 'L', lost.console, lost.nanos);
        writeText(out, lost.reason);
      }
      case Checked checked -> {
        out.writeByte('C');
        out.writeBoolean(checked.compared);
      }
      case Violation violation -> {
        out.writeByte('V');
        writeText(out, violation.description);
      }
      case Ready _ -> out.writeByte('R');
      case Finished finished -> {
        out.writeByte('F');
        out.writeDouble(finished.vitals.cores());
        out.writeDouble(finished.vitals.worstPauseMs());
      }
    }
  }

  /** Reads a sample, and moves its time to the local clock by adding {@code offsetNanos}. */
  static Sample read(DataInput in, long offsetNanos) throws IOException {
    int kind = in.readByte();
    return switch (kind) {
      case 'J' -> new Joined(in.readInt(), in.readLong() + offsetNanos, in.readLong());
      case 'P' ->
          new Pushed(
              in.readInt(),
              in.readLong() + offsetNanos,
              in.readLong(),
              in.readLong(),
              in.readInt(),
              in.readBoolean());
      case 'D' -> new Dropped(in.readInt(), in.readLong() + offsetNanos, in.readUTF());
      case 'T' -> new TurnedAway(in.readInt(), in.readUTF());
      case 'M' -> new Changed(in.readInt(), in.readLong() + offsetNanos, in.readLong());
      case 'X' -> new ChangeRefused(in.readInt(), in.readUTF());
      case 'N' -> new Replaced(in.readInt(), in.readLong() + offsetNanos, in.readLong());
      case 'L' -> new Lost(in.readInt(), in.readLong() + offsetNanos, in.readUTF());
      case 'C' -> new Checked(in.readBoolean());
      case 'V' -> new Violation(in.readUTF());
      case 'R' -> new Ready();
      case 'F' -> new Finished(new Vitals.Reading(in.readDouble(), in.readDouble()));
      default -> throw new IOException("a console host sent a sample of unknown kind " + kind);
    };
  }

  private static void writeHead(DataOutput out, char kind, int console, long nanos)
      throws IOException {
    out.writeByte(kind);
    out.writeInt(console);
    out.writeLong(nanos);
  }

  private static void writeText(DataOutput out, String text) throws IOException {
    out.writeUTF(text.substring(0, Math.min(text.length(), 1000)));
  }
}
