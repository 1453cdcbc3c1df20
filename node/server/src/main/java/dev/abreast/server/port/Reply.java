package dev.abreast.server.port;

import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import dev.abreast.model.MemoryCharge;
import dev.abreast.protocol.Protocol;
import dev.abreast.protocol.Response;
import dev.abreast.protocol.ResponseJson;
import dev.abreast.server.access.Grant;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import java.io.IOException;
import java.nio.channels.WritableByteChannel;
import org.jspecify.annotations.Nullable;

/** The answer to an HTTP request. */
public final class Reply {
  private static final String JSON = "application/json";

  /** It isn't {@code overloaded}, which says that nothing was applied. */
  private static final Failure ROWS_UNSENT =
      new Failure(
          ErrorCode.UNKNOWN_OUTCOME,
          "the commit has applied, but this node has no room to send its rows; send it again only with the same writer and seq");

  /** A body that is too long to hold. It gets a thread of its own, and may block. */
  public interface Body {
    /** An {@code AbreastException} before the first byte is sent as an error. */
    void writeTo(WritableByteChannel out) throws IOException;
  }

  /** A long body, which is sent for as long as the grant lasts. */
  record Download(Body body, Grant grant) {}

  private final FullHttpResponse response;
  private @Nullable Download longBody;
  private Failure ifNoRoom = Backend.TOO_MUCH_UNSENT;

  public Reply(int status, String contentType, byte[] body) {
    response =
        new DefaultFullHttpResponse(
            HttpVersion.HTTP_1_1, HttpResponseStatus.valueOf(status), Unpooled.wrappedBuffer(body));
    response
        .headers()
        .set(HttpHeaderNames.CONTENT_TYPE, contentType)
        .setInt(HttpHeaderNames.CONTENT_LENGTH, body.length)
        .set(HttpHeaderNames.CACHE_CONTROL, "no-store")
        .set("x-content-type-options", "nosniff");
  }

  public static Reply download(String contentType, Grant grant, Body body) {
    Reply reply = new Reply(200, contentType, new byte[0]);
    reply.longBody = new Download(body, grant);
    return reply;
  }

  public static Reply json(byte[] body) {
    return new Reply(200, JSON, body);
  }

  public static Reply of(Response response, MemoryCharge charge) {
    if (response instanceof Response.Refused refused) {
      return error(Protocol.httpStatus(refused.failure().code()), refused);
    }
    Reply reply = json(ResponseJson.encodeBody(response, charge));
    if (response instanceof Response.Committed) {
      reply.ifNoRoom = ROWS_UNSENT;
    }
    return reply;
  }

  /** What is sent in its place if the node has no room for so long an answer. */
  Failure ifNoRoom() {
    return ifNoRoom;
  }

  static Reply of(Failure failure) {
    return error(Protocol.httpStatus(failure.code()), failure);
  }

  static Reply error(int status, Failure failure) {
    return error(status, new Response.Refused(Protocol.NO_ID, failure));
  }

  private static Reply error(int status, Response.Refused refused) {
    Reply reply = new Reply(status, JSON, ResponseJson.encodeBody(refused));
    long retryMillis = refused.failure().retryAfterMillis();
    if (retryMillis != Failure.NONE) {
      reply.with(HttpHeaderNames.RETRY_AFTER, Math.ceilDiv(retryMillis, 1000));
    }
    return status == 401 ? reply.with(HttpHeaderNames.WWW_AUTHENTICATE, "Bearer") : reply;
  }

  public Reply with(CharSequence header, Object value) {
    response.headers().set(header, value);
    return this;
  }

  @Nullable Download longBody() {
    return longBody;
  }

  FullHttpResponse response() {
    return response;
  }
}
