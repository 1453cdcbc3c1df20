package dev.abreast.graph;

import dev.abreast.graph.memory.Bytes;

/**
 * What a client sent, for a commit that uses names. The log knows a retry by it, even if the names
 * have since come to stand for something else, or for nothing.
 *
 * @param hash of the request as it was sent
 * @param used the claims that its definitions read, which a retry must have too
 * @param held all of its token's claims, since an earlier attempt's definitions may have read any
 * @param isLookUp whether its names could not be put in. It then asks for an earlier outcome, and
 *     gets {@link Definitions#OUTDATED} if there is none
 */
public record NamedRequest(long hash, ClaimHashes used, ClaimHashes held, boolean isLookUp) {
  public static NamedRequest lookUp(long hash, ClaimHashes held) {
    return new NamedRequest(hash, ClaimHashes.NONE, held, true);
  }

  public static NamedRequest read(Bytes in) {
    return new NamedRequest(
        in.readLong(), ClaimHashes.read(in), ClaimHashes.read(in), in.readByte() != 0);
  }

  void write(Bytes out) {
    out.writeLong(hash);
    used.write(out);
    held.write(out);
    out.writeByte(isLookUp ? 1 : 0);
  }
}
