package dev.abreast.server.port;

import dev.abreast.model.Failure;
import dev.abreast.protocol.Protocol;
import dev.abreast.protocol.Response;
import dev.abreast.protocol.ResponseJson;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;

/** The answer to an HTTP request. */
public final class Reply {
  private static final String JSON = "application/json";

  private final FullHttpResponse response;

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

  public static Reply json(byte[] body) {
    return new Reply(200, JSON, body);
  }

  public static Reply of(Response response) {
    return response instanceof Response.Refused refused
        ? error(Protocol.httpStatus(refused.failure().code()), refused)
        : json(ResponseJson.encodeBody(response));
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

  Reply with(CharSequence header, Object value) {
    response.headers().set(header, value);
    return this;
  }

  FullHttpResponse response() {
    return response;
  }
}
