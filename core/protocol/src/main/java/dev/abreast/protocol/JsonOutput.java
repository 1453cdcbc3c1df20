package dev.abreast.protocol;

import dev.abreast.model.AbreastException;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Limits;
import dev.abreast.model.MemoryCharge;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.StreamWriteFeature;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.json.JsonWriteFeature;
import tools.jackson.core.util.JsonRecyclerPools;

/** Turns calls on a JSON generator into UTF-8, and throws {@code too_large} past a push's limit. */
final class JsonOutput {
  private static final JsonFactory FACTORY =
      JsonFactory.builder()
          .recyclerPool(JsonRecyclerPools.threadLocalPool())
          .disable(JsonWriteFeature.ESCAPE_FORWARD_SLASHES)
          .rootValueSeparator((String) null)
          .enable(StreamWriteFeature.USE_FAST_DOUBLE_WRITER)
          .build();

  /** A thread's generator while it is not in use. Making one costs more than a short text does. */
  private static final ThreadLocal<@Nullable JsonGenerator[]> IDLE =
      ThreadLocal.withInitial(() -> new JsonGenerator[1]);

  /** A generator counts its texts in an int. */
  private static final int MOST_TEXTS = 1 << 30;

  private JsonOutput() {}

  static byte[] write(Consumer<JsonGenerator> writer) {
    return write(MemoryCharge.NONE, writer);
  }

  static byte[] write(MemoryCharge charge, Consumer<JsonGenerator> writer) {
    return write(Limits.PUSH_BYTES, charge, writer);
  }

  private static byte[] write(long mostBytes, MemoryCharge charge, Consumer<JsonGenerator> writer) {
    @Nullable JsonGenerator[] idle = IDLE.get();
    JsonGenerator out = idle[0];
    idle[0] = null;
    if (out == null) {
      out = FACTORY.createGenerator(ObjectWriteContext.empty(), new BoundedBytes());
    }
    var bytes = (BoundedBytes) out.streamWriteOutputTarget();
    bytes.mostBytes = mostBytes;
    bytes.charge = charge;
    writer.accept(out);
    out.flush();
    byte[] text = bytes.take();
    // One that has thrown is in the middle of a text, and is not used again.
    idle[0] = out.streamWriteContext().getEntryCount() < MOST_TEXTS ? out : null;
    return text;
  }

  /** One object, whose fields {@code fields} writes. */
  static byte[] object(Consumer<JsonGenerator> fields) {
    return object(MemoryCharge.NONE, fields);
  }

  static byte[] object(MemoryCharge charge, Consumer<JsonGenerator> fields) {
    return object(Limits.PUSH_BYTES, charge, fields);
  }

  static byte[] object(long mostBytes, MemoryCharge charge, Consumer<JsonGenerator> fields) {
    return write(
        mostBytes,
        charge,
        out -> {
          out.writeStartObject();
          fields.accept(out);
          out.writeEndObject();
        });
  }

  /** The length of such an object, which is not kept. */
  static long lengthOfObject(Consumer<JsonGenerator> fields) {
    var counter = new ByteCounter();
    try (JsonGenerator out = FACTORY.createGenerator(ObjectWriteContext.empty(), counter)) {
      fields.accept(out.writeStartObject());
      out.writeEndObject();
    }
    return counter.length;
  }

  private static final class ByteCounter extends OutputStream {
    long length;

    @Override
    public void write(int one) {
      length++;
    }

    @Override
    public void write(byte[] bytes, int offset, int count) {
      length += count;
    }
  }

  /** How much one of this class's generators has written. */
  static long length(JsonGenerator out) {
    return ((BoundedBytes) out.streamWriteOutputTarget()).length
        + (long) out.streamWriteOutputBuffered();
  }

  static void id(JsonGenerator out, long id) {
    if (id != Protocol.NO_ID) {
      field(out, "id", id);
    }
  }

  /** Writes a number unless it is {@link Protocol#NONE}. */
  static void optional(JsonGenerator out, String name, long value) {
    if (value != Protocol.NONE) {
      field(out, name, value);
    }
  }

  static void field(JsonGenerator out, String name, long value) {
    out.writeName(name);
    ValueJson.writeInteger(out, value);
  }

  static void field(JsonGenerator out, String name, Object value) {
    out.writeName(name);
    ValueJson.write(out, value);
  }

  /**
   * Stops early, since rows that repeat one large value can have more text than the heap holds. The
   * generator hands over its buffer when that is full, so most messages are one piece.
   */
  private static final class BoundedBytes extends OutputStream {
    long mostBytes;
    MemoryCharge charge = MemoryCharge.NONE;
    private final List<byte[]> pieces = new ArrayList<>(1);
    private int length;

    @Override
    public void write(int one) {
      write(new byte[] {(byte) one}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int count) {
      if (length + count > mostBytes) {
        throw new AbreastException(
            ErrorCode.TOO_LARGE, "the message is past the limit of " + mostBytes + " bytes");
      }
      charge.add(count);
      pieces.add(Arrays.copyOfRange(bytes, offset, offset + count));
      length += count;
    }

    /** Returns all that was written, and is then as new. */
    byte[] take() {
      byte[] all = join();
      pieces.clear();
      length = 0;
      charge = MemoryCharge.NONE;
      return all;
    }

    private byte[] join() {
      if (pieces.size() == 1) {
        return pieces.get(0);
      }
      charge.add(length);
      ByteBuffer whole = ByteBuffer.allocate(length);
      pieces.forEach(whole::put);
      return whole.array();
    }
  }
}
