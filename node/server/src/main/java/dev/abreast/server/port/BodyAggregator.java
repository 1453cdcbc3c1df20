package dev.abreast.server.port;

import dev.abreast.model.AbreastException;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import dev.abreast.model.Limits;
import dev.abreast.server.access.AccessCheck;
import dev.abreast.server.access.Grant;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.codec.DecoderResult;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpMessage;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http.TooLongHttpContentException;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Collects a request's body. One that is too large, or is long and comes with no valid token, is
 * passed on as a failed request, so that its answer keeps its turn, and the rest is discarded.
 */
final class BodyAggregator extends HttpObjectAggregator {
  static final Failure TOO_LARGE =
      new Failure(
          ErrorCode.TOO_LARGE,
          "the request is past the limit of " + Limits.REQUEST_BYTES + " bytes");

  private final AccessCheck gate;
  private final DecodedParts parts;

  BodyAggregator(AccessCheck gate, DecodedParts parts) {
    super(Limits.REQUEST_BYTES);
    this.gate = gate;
    this.parts = parts;
  }

  /** A part that must wait for the rest is copied, or it would keep all the room of its read. */
  @Override
  public void channelRead(ChannelHandlerContext context, Object message) throws Exception {
    parts.setInHeaders(false);
    if (message instanceof HttpContent part && !(part instanceof LastHttpContent)) {
      parts.addPart();
      try {
        super.channelRead(context, part.copy());
      } finally {
        part.release();
      }
    } else {
      super.channelRead(context, message);
    }
  }

  @Override
  protected boolean isContentLengthInvalid(HttpMessage start, int maxBytes) {
    boolean isLong =
        HttpUtil.isTransferEncodingChunked(start)
            || super.isContentLengthInvalid(start, ReadControl.STRANGER_BYTES);
    return isLong && (super.isContentLengthInvalid(start, maxBytes) || !isAdmitted(start));
  }

  /**
   * Any other expectation is ignored. Netty would refuse it out of turn and drop the request, so
   * nothing would pause a client that sends those and doesn't read.
   */
  @Override
  protected @Nullable Object newContinueResponse(
      HttpMessage start, int maxBytes, ChannelPipeline pipeline) {
    return HttpUtil.is100ContinueExpected(start) && !isContentLengthInvalid(start, maxBytes)
        ? super.newContinueResponse(start, maxBytes, pipeline)
        : null;
  }

  @Override
  protected void handleOversizedMessage(ChannelHandlerContext context, HttpMessage oversized) {
    FullHttpRequest failed =
        new DefaultFullHttpRequest(oversized.protocolVersion(), HttpMethod.POST, "/");
    failed.headers().set(oversized.headers());
    failed.setDecoderResult(DecoderResult.failure(new TooLongHttpContentException()));
    context.fireChannelRead(failed);
  }

  /** It also tells whose the body is, before that needs a share of the node's memory. */
  private boolean isAdmitted(HttpMessage start) {
    try {
      Optional<Grant> grant = gate.admit(start.headers());
      grant.ifPresent(granted -> MessageMemory.assign(ctx().channel(), granted));
      return grant.isPresent();
    } catch (AbreastException refused) {
      return false;
    }
  }
}
