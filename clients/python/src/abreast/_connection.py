"""One socket, from dialling to closing, which ends itself when the node falls silent."""

import math
from collections.abc import Callable, Mapping
from ssl import SSLContext
from urllib.parse import urlencode

from . import _clock as clock
from . import _socket
from ._errors import Message, ProtocolError, log
from ._values import decode

# After this long a silence, groups are stale. The node is left too, unless it names a longer one.
SILENCE_MS = 2000
# A timer that is this late shows that the program was busy, so messages may be waiting unread.
_BUSY_MS = 100
_GOING_AWAY = 1001
_OFFERS = {"parts": 1, "handover": 1, "member_errors": 1, "patient": 2}


class Connection:
    """Its owner sets the four `on_` callbacks, and may hand it to another owner."""

    def __init__(self, node: str, ssl: SSLContext | None, placement: Mapping[str, str]) -> None:
        self.node = node
        self.on_open: Callable[[], object] = lambda: None
        self.on_slow: Callable[[float], object] = lambda waited_ms: None
        self.on_message: Callable[[Message], object] = lambda message: None
        self.on_end: Callable[[str, bool], object] = lambda reason, was_silent: None
        self.hello: Message = {}
        self.heard_at = clock.now()
        # How far the cluster's time is ahead of the monotonic clock.
        self.clock_lead_ms = math.nan
        # Whom the last token that was sent here stands for.
        self.holder: str | None = None
        self.is_stopping = self.is_draining = False
        self.message_length = 0
        self._parts: list[str] = []
        self._first_part_at = 0.0
        # The start of the last silence that made the groups stale.
        self._doubted_since = math.nan
        self._is_open = self._has_ended = False
        self._watchdog = clock.Timer()
        query = urlencode({**_OFFERS, **placement})
        self._socket = _socket.Socket(f"ws{node.removeprefix('http')}/v1/ws?{query}", ssl, self)

    @property
    def silence_ms(self) -> float:
        return float(self.hello.get("silence_ms", SILENCE_MS))

    def opened(self) -> None:
        self._is_open = True
        if not self._has_ended:
            self.on_open()

    def received(self, text: str) -> None:
        before, self.heard_at = self.heard_at, clock.now()
        if self._has_ended:
            return
        # Only a program that stood still outlasts a silence, and what it then reads may be as old.
        if self.heard_at - before > SILENCE_MS:
            self.on_slow(self.heard_at - before)
        if text.startswith(("+", ".")):
            if not self._parts:
                self._first_part_at = self.heard_at
            self._parts.append(text[1:])
            self.on_slow(self.heard_at - self._first_part_at)
            if text[0] == "+":
                return
            text, self._parts = "".join(self._parts), []
        self.message_length = len(text)
        try:
            self.on_message(decode(text))
        except ProtocolError as error:
            self.end(f"broke the protocol: {error}")
        except Exception:
            log.exception("%s sent a message that this client failed to take", self.node)
            self.end("sent a message that this client failed to take")

    def lost(self, code: int | None, cause: str = "") -> None:
        self.is_draining = code == _GOING_AWAY
        self.heard_at = clock.now()
        self.end("closed the connection" if self._is_open else f"could not be reached{cause}")

    def send(self, text: str) -> bool:
        """Says whether the socket took it."""
        can_send = self._is_open and not self._has_ended
        if can_send:
            self._socket.send(text)
        return can_send

    def watch_silence(self, limit_ms: float, may_wait: bool = True) -> None:
        may_doubt = self.hello and limit_ms > SILENCE_MS and self._doubted_since != self.heard_at
        left_ms = self.heard_at + (SILENCE_MS if may_doubt else limit_ms) - clock.now()
        if left_ms > 0:
            self._watchdog.set(min(left_ms, SILENCE_MS), lambda: self.watch_silence(limit_ms))
        elif left_ms < -_BUSY_MS and may_wait:
            self._watchdog.set(_BUSY_MS, lambda: self.watch_silence(limit_ms, may_wait=False))
        elif may_doubt:
            self._doubted_since = self.heard_at
            self.watch_silence(limit_ms)
            self.on_slow(SILENCE_MS)
        elif self._is_open and not self.hello:
            self.end(f"sent no greeting in {limit_ms:.0f} ms; it may want a token", was_silent=True)
        else:
            self.end(f"was silent for {limit_ms:.0f} ms", was_silent=True)

    def end(self, reason: str, was_silent: bool = False) -> None:
        """Closes, and tells the owner."""
        if not self._has_ended:
            self.close()
            self.on_end(reason, was_silent)

    def close(self) -> None:
        self._has_ended = True
        self._watchdog.cancel()
        self._socket.close()
