package dev.abreast.server.port;

import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpHeadersFactory;
import io.netty.handler.codec.http.TooLongHttpHeaderException;

/** Makes the headers and trailers of one connection's requests, which are limited and counted. */
final class CountedHeaders implements HttpHeadersFactory {
  static final int MOST = 256;

  private final DecodedParts parts;

  CountedHeaders(DecodedParts parts) {
    this.parts = parts;
  }

  @Override
  public HttpHeaders newHeaders() {
    parts.setInHeaders(true);
    return new DefaultHttpHeaders() {
      @Override
      public HttpHeaders add(CharSequence name, Object value) {
        if (size() >= MOST) {
          throw new TooLongHttpHeaderException();
        }
        parts.addHeader(name.length() + value.toString().length());
        return super.add(name, value);
      }
    };
  }

  @Override
  public HttpHeaders newEmptyHeaders() {
    return newHeaders();
  }
}
