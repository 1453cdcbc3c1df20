"""Keeps a valid token at hand, and fetches the next when half of its remaining life is gone."""

import asyncio
import base64
import inspect
import json
import math
from collections.abc import Awaitable, Callable

from . import _clock as clock
from ._errors import Message, ends_the_loop, log

TokenSource = Callable[[], str | Awaitable[str]]

_LEAST_WAIT_MS = 1000
_FETCH_TIMEOUT_MS = 10_000
_LONGEST_WAIT_MS = 2**31
# A token that names none of these roles is a console's.
_ROLES = ("read", "write", "admin")


class Tokens:
    def __init__(self, source: str | TokenSource, on_new_token: Callable[[str], None]) -> None:
        self.current: str | None = None
        self.renews = callable(source)
        # Whether an unexpired token was replaced before a node had judged any.
        self.may_have_been_good = False
        self._source = source
        self._on_new_token = on_new_token
        self._came_unexpired = self._was_refused = self._is_closed = False
        self._refresh = clock.Timer()
        self._fetches: set[asyncio.Task[None]] = set()
        # A slow answer to an earlier request than the last answered may be another user's token.
        self._requests = self._answered = 0
        # How far the nodes' clock, which decides when a token expires, is ahead of this machine's.
        self._skew_ms = 0.0
        self._fetch()

    def renew(self) -> None:
        """Forgets the token, which a node may have refused, and fetches another."""
        self._was_refused |= self.current is not None
        self.current = None
        self._fetch()

    def set_clock(self, node_time: float) -> None:
        self._skew_ms = node_time - clock.unix()
        if self.current:
            self._fetch_before_expiry(self.current)

    def close(self) -> None:
        self._is_closed = True
        self._refresh.cancel()
        for fetch in self._fetches:
            fetch.cancel()

    def _fetch(self) -> None:
        if self._is_closed:
            return
        self._refresh.set(_FETCH_TIMEOUT_MS, self._fetch)
        self._requests += 1
        fetch = asyncio.create_task(self._take(self._requests))
        self._fetches.add(fetch)
        fetch.add_done_callback(self._fetches.discard)

    async def _ask(self) -> str:
        source = self._source
        token: object
        if isinstance(source, str):
            token = source
        elif inspect.iscoroutinefunction(source):
            token = source()
        else:
            token = await asyncio.to_thread(source)
        if inspect.isawaitable(token):
            token = await token
        if not isinstance(token, str) or not token:
            raise TypeError(f"it gave an empty token or a {type(token).__name__}")
        return token

    async def _take(self, number: int) -> None:
        try:
            token = await self._ask()
        except BaseException as error:
            if isinstance(error, asyncio.CancelledError | GeneratorExit) or ends_the_loop(error):
                raise
            if number >= self._answered:
                log.warning("the token source failed; asking it again", exc_info=True)
                self._refresh.set(_LEAST_WAIT_MS, self._fetch)
            return
        if number < self._answered:
            return
        self._answered = number
        self._fetch_before_expiry(token)
        if token != self.current:
            self.may_have_been_good |= self._came_unexpired and not self._was_refused
            self._came_unexpired = _expiry_ms(token) > clock.unix()
            self.current = token
            self._on_new_token(token)

    def _fetch_before_expiry(self, token: str) -> None:
        half_ms = (_expiry_ms(token) - clock.unix() - self._skew_ms) / 2
        self._refresh.set(min(max(_LEAST_WAIT_MS, half_ms), _LONGEST_WAIT_MS), self._fetch)


def holder_of(token: str) -> str:
    """Text that differs for two tokens if their subject or role may. Any claim may hold a role."""
    claims = _claims_of(token)
    if not claims:
        return token
    listed = {name: it if isinstance(it, list) else [it] for name, it in claims.items()}
    roles = [sorted(name for name in listed if role in listed[name]) for role in _ROLES]
    return json.dumps([claims.get("iss"), claims.get("sub"), roles])


def user_of(token: str) -> str | None:
    """The same, but None for text that is no JWT, and so stands for nobody."""
    return holder_of(token) if _claims_of(token) else None


def subject_of(token: str) -> str | None:
    """Like `user_of`, but the same for all roles above `console`, which share writer names."""
    claims = _claims_of(token)
    listed = [it if isinstance(it, list) else [it] for it in claims.values()]
    is_console = not any(role in it for role in _ROLES for it in listed)
    return json.dumps([claims.get("iss"), claims.get("sub"), is_console]) if claims else None


def _expiry_ms(token: str) -> float:
    """A JWT's `exp`. Nodes judge the token, and this only times its replacement."""
    seconds = _claims_of(token).get("exp")
    return seconds * 1000 if isinstance(seconds, int | float) else math.inf


def _claims_of(token: str) -> Message:
    try:
        claims = json.loads(base64.urlsafe_b64decode(token.split(".")[1] + "=="))
    except (IndexError, ValueError):
        return {}
    return claims if isinstance(claims, dict) else {}
