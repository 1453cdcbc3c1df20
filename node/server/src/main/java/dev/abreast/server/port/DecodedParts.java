package dev.abreast.server.port;

/**
 * What one connection's decoders hold of the heap, besides the bytes that were read. Each header,
 * piece of a body and frame is a few objects, however short it is. Its socket thread owns it.
 */
final class DecodedParts {
  private static final int PART_BYTES = 160;

  /** Headers and trailers are limited, and Netty joins a body's pieces once there are 1,024. */
  private static final int MOST_PARTS = 2 * CountedHeaders.MOST + 1024;

  /** The room for a shorter line is part of what every connection takes. */
  private static final int SHORT_LINE_BYTES = 2048;

  private int arrivingParts;
  private long waitingParts;
  private int longLineBytes;
  private boolean isInHeaders;

  /** Says whether what now arrives are HTTP headers. */
  void setInHeaders(boolean isInHeaders) {
    this.isInHeaders = isInHeaders;
  }

  /** The HTTP decoder keeps room for its longest line for as long as it lives. */
  void addHeader(int bytes) {
    longLineBytes = bytes > SHORT_LINE_BYTES ? Math.max(longLineBytes, bytes) : longLineBytes;
    addPart();
  }

  void addPart() {
    arrivingParts = Math.min(arrivingParts + 1, MOST_PARTS);
  }

  /** The request that was arriving is whole, and may have to wait its turn. */
  void endRequest() {
    waitingParts += arrivingParts + 1;
    arrivingParts = 0;
  }

  /** A control frame waits its turn, and may have come in the middle of a request. */
  void addWaitingFrame() {
    waitingParts++;
  }

  void noteNoneWaits() {
    waitingParts = 0;
  }

  /** The decoders have been removed. */
  void clear() {
    arrivingParts = 0;
    waitingParts = 0;
    longLineBytes = 0;
    isInHeaders = false;
  }

  /**
   * The room for a line may be twice its length. The decoder tells of a header only when the next
   * begins, so all that has come of unfinished headers may be one line.
   *
   * @param partialBytes what has been read of the request that is arriving
   */
  long bytes(long partialBytes) {
    long lineBytes = Math.max(longLineBytes, isInHeaders ? partialBytes : 0);
    return (arrivingParts + waitingParts) * PART_BYTES + 2 * lineBytes;
  }
}
