package dev.abreast.client;

import dev.abreast.protocol.ProtocolViolation;
import dev.abreast.protocol.Request;
import dev.abreast.protocol.RequestJson;
import dev.abreast.protocol.Response;
import dev.abreast.protocol.ResponseJson;
import java.net.URI;

/** Presents a link to a node that it does not use. Owned by the client's thread. */
abstract class SideConnection implements Environment.SocketListener {
  final URI node;
  private final Link link;
  private final Environment.Socket socket;
  private boolean closed;

  SideConnection(Environment environment, Link link, URI node) {
    this.node = node;
    this.link = link;
    socket = environment.open(node, this);
  }

  /** The node would take the link. */
  abstract void onGreeted(Response.Hello hello);

  /** It would not, or the connection has ended. */
  abstract void onLost();

  void onOther(Response response) {}

  void send(Request request) {
    socket.send(RequestJson.encode(request));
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
  public final void onProgress() {}

  @Override
  public final void onMessage(byte[] message) {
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
    if (!closed) {
      onLost();
    }
  }
}
