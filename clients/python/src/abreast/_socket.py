"""The only module that touches the network."""

import asyncio
from ssl import SSLContext
from typing import Protocol

from websockets.asyncio.client import ClientConnection, connect
from websockets.exceptions import ConnectionClosed, WebSocketException

# An event loop refers to its tasks only weakly.
_running: set[asyncio.Task[None]] = set()


class SocketListener(Protocol):
    def opened(self) -> None: ...
    def received(self, text: str) -> None: ...
    def lost(self, code: int | None, cause: str = "") -> None: ...


class Socket:
    """A WebSocket whose calls never wait."""

    def __init__(self, url: str, ssl: SSLContext | None, listener: SocketListener) -> None:
        self._outbox: asyncio.Queue[str] = asyncio.Queue()
        self._task = asyncio.create_task(self._run(url, ssl, listener))
        _running.add(self._task)
        self._task.add_done_callback(_running.discard)

    def send(self, text: str) -> None:
        self._outbox.put_nowait(text)

    def close(self) -> None:
        self._task.cancel()

    async def _run(self, url: str, ssl: SSLContext | None, listener: SocketListener) -> None:
        try:
            socket = await connect(
                url,
                ssl=(ssl or True) if url.startswith("wss") else None,
                proxy=None,
                compression=None,
                max_size=None,
                open_timeout=None,
                ping_interval=None,
            )
        except (OSError, ValueError, WebSocketException) as error:
            listener.lost(None, f": {error}")
            return
        writer = asyncio.create_task(self._write(socket))
        try:
            listener.opened()
            while True:
                listener.received(await socket.recv(decode=True))
        except ConnectionClosed as closed:
            listener.lost(closed.rcvd.code if closed.rcvd else None)
        finally:
            writer.cancel()
            # A closing handshake would wait for a node that may be silent.
            socket.transport.abort()

    async def _write(self, socket: ClientConnection) -> None:
        try:
            while True:
                await socket.send(await self._outbox.get())
        except ConnectionClosed:
            pass  # The reader reports it.
