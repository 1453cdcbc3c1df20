package dev.abreast.client;

import dev.abreast.protocol.ProtocolViolation;
import dev.abreast.protocol.Request;
import dev.abreast.protocol.RequestJson;
import dev.abreast.protocol.Response;
import dev.abreast.protocol.ResponseJson;
import java.net.URI;
import org.jspecify.annotations.Nullable;

/** Presents a link to a node that it does not use. Owned by the client's thread. */
abstract class SideConnection implements Environment.SocketListener {
  final URI node;
  private final Link link;
  private final Environment.Socket socket;
  private boolean closed;

  /** Who gets the socket's events, once it has been passed on. */
  private Environment.@Nullable SocketListener heir;

  SideConnection(Environment environment, Link link, URI node) {
    this.node = node;
    this.link = link;
    socket = environment.open(link.urlAt(node), this);
  }

  /** The node would take the link. */
  abstract void onGreeted(Response.Hello hello);

  /** It would not, or the connection has ended. */
  abstract void onLost();

  void onOther(Response response) {}

  void send(Request request) {
    socket.send(RequestJson.encode(request));
  }

  /** Gives up the socket, which stays open. */
  Environment.Socket passTo(Environment.SocketListener listener) {
    heir = listener;
    return socket;
  }

  public void close() {
    closed = true;
    socket.close();
  }

  @Override
  public final void onOpen() {
    if (!closed) {
      link.presentOn(socket);
    }
  }

  @Override
  public final void onProgress() {
    if (heir != null) {
      heir.onProgress();
    }
  }

  @Override
  public final void onBacklog(long millis) {
    if (heir != null) {
      heir.onBacklog(millis);
    }
  }

  @Override
  public final void onDrain() {
    if (heir != null) {
      heir.onDrain();
    } else {
      Environment.SocketListener.super.onDrain();
    }
  }

  @Override
  public final void onMessage(byte[] message) {
    if (heir != null) {
      heir.onMessage(message);
      return;
    }
    try {
      if (!closed) {
        receive(ResponseJson.decode(message, 0, message.length));
      }
    } catch (ProtocolViolation e) {
      onClose(e.toString());
    }
  }

  private void receive(Response response) {
    if (response instanceof Response.Hello hello && link.objection(hello) == null) {
      onGreeted(hello);
    } else if (response instanceof Response.Hello || response instanceof Response.Refused) {
      onLost();
    } else {
      onOther(response);
    }
  }

  @Override
  public final void onClose(String reason) {
    if (heir != null) {
      heir.onClose(reason);
    } else if (!closed) {
      onLost();
    }
  }
}
