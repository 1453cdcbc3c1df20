package dev.abreast.protocol;

import dev.abreast.model.Limits;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.TokenStreamFactory;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.util.JsonRecyclerPools;

/**
 * Makes JSON parsers that keep little of what they have read. Safe for any thread.
 *
 * <p>Jackson's factory remembers the field names that its parsers have met, which makes them fast.
 * It bounds their number but not their length, and the sender chooses them. So each thread has a
 * factory of its own, and lets go of it after a certain amount of text.
 */
final class Parsers {
  private static final int BYTES_A_FACTORY = 256 << 10;

  private final StreamReadConstraints constraints;
  private final ThreadLocal<Lease> leases = ThreadLocal.withInitial(Lease::new);

  private static final class Lease {
    @Nullable JsonFactory factory;
    long bytesLeft;
  }

  Parsers(int depth) {
    constraints =
        StreamReadConstraints.builder()
            .maxNestingDepth(depth)
            .maxStringLength(Limits.PUSH_BYTES)
            .maxNameLength(Limits.REQUEST_BYTES)
            .build();
  }

  JsonParser open(byte[] json, int offset, int length) {
    Lease lease = leases.get();
    JsonFactory factory = lease.factory;
    if (factory == null) {
      factory = newFactory();
      lease.bytesLeft = BYTES_A_FACTORY;
    }
    lease.bytesLeft -= length;
    lease.factory = lease.bytesLeft < 0 ? null : factory;
    return factory.createParser(ObjectReadContext.empty(), json, offset, length);
  }

  private JsonFactory newFactory() {
    return JsonFactory.builder()
        .recyclerPool(JsonRecyclerPools.threadLocalPool())
        .disable(TokenStreamFactory.Feature.FAIL_ON_SYMBOL_HASH_OVERFLOW)
        .streamReadConstraints(constraints)
        .build();
  }
}
