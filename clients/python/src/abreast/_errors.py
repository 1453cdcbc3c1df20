"""Failures, and how they reach the caller."""

import asyncio
import logging
import threading
from collections.abc import Callable
from typing import Any, TypeVar

T = TypeVar("T")
Message = dict[str, Any]

log = logging.getLogger("abreast")

_TRANSIENT = {"overloaded", "unavailable", "behind", "unknown_outcome", "out_of_order"}


class AbreastError(Exception):
    """An expected failure, with one of the protocol's stable codes.

    If the data refused a commit, `index` is the guard or change at fault and `revision` is that of
    the data. `member` names the member that an `unchanged` guard found changed.
    """

    def __init__(self, code: str, message: str, details: Message | None = None) -> None:
        super().__init__(code, message)
        details = details or {}
        self.code = code
        self.message = message
        self.index: int | None = details.get("index")
        self.revision: int | None = details.get("revision")
        self.retry_after_ms: int = details.get("retry_after_ms", 0)
        self.member: str | None = None

    def __str__(self) -> str:
        return f"{self.code}: {self.message}"


class ProtocolError(Exception):
    """A node sent something that cannot follow what came before. The client leaves that node."""


class ClientThread(threading.Thread):
    """The blocking client's own thread, which no code of the caller's may end."""


def ends_the_loop(error: BaseException) -> bool:
    """Whether the caller's code asks to leave an event loop that is the caller's to end."""
    is_exit = isinstance(error, SystemExit | KeyboardInterrupt)
    return is_exit and not isinstance(threading.current_thread(), ClientThread)


def error_of(message: Message) -> AbreastError:
    return AbreastError(message["code"], message.get("message", ""), message)


def closed_error() -> AbreastError:
    return AbreastError("unavailable", "the group, feed or client has been closed")


def is_transient(error: AbreastError) -> bool:
    """Whether the same request may succeed later, here or on another node."""
    return error.code in _TRANSIENT


def tell(listener: Callable[[T], object] | None, event: T) -> None:
    """Calls the caller's code, whose faults must not break the client's state."""
    try:
        if listener:
            listener(event)
    except BaseException as error:
        if ends_the_loop(error):
            raise
        log.exception("a listener failed")


def settle(future: asyncio.Future[T], outcome: T | AbreastError) -> None:
    """Completes a future, unless its caller has cancelled it."""
    if future.done():
        return
    if isinstance(outcome, AbreastError):
        future.set_exception(outcome)
    else:
        future.set_result(outcome)
