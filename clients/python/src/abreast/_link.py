"""Keeps one working connection to some node of one cluster."""

import math
from collections.abc import Callable, Sequence
from ssl import SSLContext
from typing import TYPE_CHECKING, TypedDict

from . import _clock as clock
from ._connection import SILENCE_MS, Connection
from ._errors import AbreastError, Message, error_of, is_transient, tell
from ._handover import Handover
from ._lookout import Lookout
from ._nodes import Nodes
from ._quarantine import Loss
from ._results import ConnectionState, Status
from ._tokens import Tokens, TokenSource, holder_of, subject_of, user_of
from ._users import Users
from ._values import request

if TYPE_CHECKING:
    from ._session import Session

_PROTOCOL = 1
_LONGEST_KEY = 200
# How long a new client waits for a hinted node before it stays where it is.
_SPREAD_MS = 500
# A token that came too early may be good a moment later.
_TOKEN_WAIT_MS = 1000


class Options(TypedDict, total=False):
    """The options of a client, which docs/python.md explains."""

    token: str | TokenSource | None
    ssl: SSLContext | None
    cluster: str | None
    follow_hints: bool
    near: str | None
    zone: str | None
    timeout: float
    on_connection: Callable[[ConnectionState], object] | None


class Link:
    def __init__(self, urls: Sequence[str], options: Options, session: "Session") -> None:
        placement = {"near": options.get("near"), "zone": options.get("zone")}
        self._placement = {name: key for name, key in placement.items() if key is not None}
        if any(len(key) > _LONGEST_KEY for key in self._placement.values()):
            raise ValueError(f"near and zone take at most {_LONGEST_KEY} characters")
        self.state = ConnectionState("connecting", None, None)
        self.cluster = options.get("cluster")
        self.nodes = Nodes(urls, options.get("follow_hints", True), "zone" in self._placement)
        self.users = Users()
        self._options = options
        self._session = session
        self._current: Connection | None = None
        # A greeted connection, held unused while a hinted node is tried.
        self._spare: Connection | None = None
        self._redial = clock.Timer()
        self._has_been_greeted = False
        self._epoch = self._failures = self._silences = self._token_refusals = 0
        # The nodes that have turned this client away since one last greeted it, and since when.
        self._refusers: list[str] = []
        self._refused_at = 0.0
        self._probes: dict[str, Connection] = {}
        self._lookout = Lookout(self._scout, lambda to, reason: self._move(reason, to=to))
        self._handover = Handover(self)
        token = options.get("token")
        self._tokens = None if token is None else Tokens(token, self._on_new_token)
        self._dial(self.nodes.next(), SILENCE_MS)

    @property
    def hello(self) -> Message:
        """The greeting of the node in use, which is empty if there is none."""
        return self._current.hello if self._current else {}

    @property
    def node(self) -> str | None:
        return self._current.node if self._current and self.hello else None

    @property
    def node_name(self) -> str:
        """It tells apart the nodes behind one address."""
        return str(self.hello.get("node", ""))

    @property
    def shared_by(self) -> int:
        return int(self.hello.get("shared_by", 1))

    @property
    def cluster_time(self) -> float:
        return clock.now() + (self._current.clock_lead_ms if self._current else math.nan)

    @property
    def writers(self) -> str | None:
        """Names the scope in which the node in use looks up a writer of the caller's own."""
        return (self._current.holder if self._current else None) or self.hello.get("writers")

    @property
    def is_silent(self) -> bool:
        current = self._current  # Another thread may be asking.
        return current is not None and clock.now() - current.heard_at > SILENCE_MS

    @property
    def message_length(self) -> int:
        return self._current.message_length if self._current else 0

    def send(self, text: str) -> None:
        if self._current and self.hello:
            self._current.send(text)

    def confirm_working(self) -> None:
        """The node has done useful work, which a greeting alone does not show."""
        self._failures = self._silences = 0
        self.nodes.worked()

    def leave(self, refusal: AbreastError, to: str | None = None) -> None:
        self._move(f"answered {refusal}", to=to, wait_ms=0 if to else refusal.retry_after_ms)

    def report(self, refusal: AbreastError) -> None:
        """Shows a refusal as the last trouble, and stays."""
        if self.node:
            self._enter("connected", f"{self.node} answered {refusal}")

    def probe(self, node: str, on_greeted: Callable[[], object]) -> None:
        """Finds out over a side connection whether a node would take this client."""

        def on_message(message: Message) -> None:
            if message["op"] == "hello" and not self._objection(message):
                on_greeted()
            if message["op"] in ("hello", "error"):
                probe.end("answered")

        if node not in self._probes:
            probe = self._probes[node] = self._open(node, {})
            probe.on_message = on_message
            probe.on_end = lambda *_: self._probes.pop(node)
            probe.watch_silence(self._hello_timeout_ms)

    def dial_aside(
        self,
        node: str,
        on_message: Callable[[Message, Connection], None],
        on_lost: Callable[[], None],
    ) -> Connection:
        """Presents this client to a node that it doesn't use. Any refusal ends the connection."""

        def receive(message: Message) -> None:
            if message["op"] == "error" or (message["op"] == "hello" and self._objection(message)):
                side.end("refused")
                return
            if message["op"] == "hello":
                self.nodes.reached(node)
            on_message(message, side)

        def on_end(_reason: str, _was_silent: bool) -> None:
            self.nodes.failed(node)
            on_lost()

        side = self._open(node, self._placement)
        side.on_message, side.on_end = receive, on_end
        return side

    def close(self) -> None:
        self._redial.cancel()
        self._lookout.on_lag(0)
        for part in (self._handover, self._tokens, self._spare, self._current):
            if part:
                part.close()
        for probe in self._probes.values():
            probe.close()
        self._current = self._spare = None
        self._enter("closed")

    @property
    def _hello_timeout_ms(self) -> float:
        """It grows with silences, since a healthy node may be slow in a storm of connections."""
        ms = SILENCE_MS * min(1 + self._silences // len(self.nodes.all), 5)
        if not self._refusers or self._have_all_refused:
            return ms
        return max(SILENCE_MS, min(ms, self._ms_until_overdue))

    @property
    def _have_all_refused(self) -> bool:
        return all(node in self._refusers for node in self.nodes.all)

    @property
    def _ms_until_overdue(self) -> float:
        return self._refused_at + self._session.timeout_ms - clock.now()

    def _open(self, node: str, placement: dict[str, str]) -> Connection:
        connection = Connection(node, self._options.get("ssl"), placement)
        connection.on_open = lambda: self._present(connection)
        return connection

    def _dial(self, node: str, hello_ms: float) -> None:
        self._adopt(self._open(node, self._placement)).watch_silence(hello_ms)

    def _adopt(self, connection: Connection) -> Connection:
        def on_slow(ms: float) -> None:
            if connection is self._current and self.hello:
                self._session.on_slow_message(ms)

        def on_message(message: Message) -> None:
            if connection is self._current:
                self._receive(connection, message)

        def on_end(reason: str, was_silent: bool) -> None:
            self._silences += was_silent
            to = None if connection.hello else self._note_unreached(connection.node)
            # A late node makes every query wait, and a stopping one has its own reason to go.
            is_excused = self._lookout.is_late or connection.is_stopping
            loss = Loss(self.node_name, connection.heard_at, connection.is_draining)
            if connection is self._current:
                self._move(reason, to=to, loss=None if is_excused else loss)
            elif connection is self._spare:
                self._spare = None

        connection.on_slow, connection.on_message, connection.on_end = on_slow, on_message, on_end
        self._current = connection
        return connection

    def _scout(self) -> Connection | None:
        def on_message(message: Message, scout: Connection) -> None:
            if message["op"] == "hello" and message.get("full"):
                scout.end("is full")
            elif message["op"] in ("hello", "node_lag"):
                self._lookout.on_scout_lag(message.get("ms", 0))

        node = self.nodes.besides(self.node)
        return self.dial_aside(node, on_message, self._lookout.recall) if node else None

    def _on_new_token(self, token: str) -> None:
        self.users.note(user_of(token), subject_of(token))
        # The spare has the old token, which may be another user's.
        self._drop_spare()
        if self._current:
            self._present(self._current)

    def _drop_spare(self) -> None:
        if self._spare:
            self._spare.close()
        self._spare = None

    def _present(self, connection: Connection) -> None:
        token = self._tokens.current if self._tokens else None
        if token and connection.send(request(op="auth", token=token)):
            connection.holder = holder_of(token)

    def _enter(self, status: Status, cause: str | None = None) -> None:
        state = ConnectionState(status, self.node, cause or self.state.cause)
        if self.state.status != "closed" and state != self.state:
            self.state = state
            tell(self._options.get("on_connection"), state)

    def _move(
        self,
        reason: str,
        *,
        wait_ms: float = 0,
        to: str | None = None,
        loss: Loss | None = None,
        is_rejection: bool = False,
    ) -> None:
        left, self._current = self._current, None
        if not left:
            return
        self._lookout.on_lag(0)
        prepared = self._handover.on_left()
        chosen = to or prepared
        left.close()
        self.nodes.failed(left.node)
        if self._spare:
            self._settle(self._spare)
            return
        # A move to a chosen address is no failure, and whoever chose it limits how often.
        is_prepared = prepared is not None and chosen == prepared
        wait_ms += 0 if is_prepared else clock.backoff(50, 2000, 0 if chosen else self._failures)
        self._failures += not chosen
        self._redial.set(wait_ms, lambda: self._dial_next(chosen, is_prepared))
        cause = f"{left.node} {reason}"
        if left.hello:
            self._session.on_disconnected(cause, loss)
        status: Status = "reconnecting" if self._has_been_greeted else "connecting"
        self._enter("refused" if is_rejection else status, cause)

    def _dial_next(self, chosen: str | None, is_prepared: bool) -> None:
        # The forerunner has an earlier token, which may be another user's.
        lacks_token = self._tokens and not self._tokens.current
        if is_prepared and not lacks_token and (taken := self._handover.take()):
            connection, hello, age_ms = taken
            self._adopt(connection).heard_at = clock.now()
            self._present(connection)  # The token may have changed since.
            self._greet(connection, hello, age_ms)
            return
        node = chosen or self.nodes.next()
        # After a silence the whole zone may be lost, and the hint after this one is outside it.
        doubts_zone = (
            "zone" in self._placement
            and self._silences == self._failures == 1
            and node == self.nodes.first_hint
        )
        self._dial(node, _SPREAD_MS if doubts_zone else self._hello_timeout_ms)

    def _receive(self, connection: Connection, message: Message) -> None:
        op = message["op"]
        if op in ("error", "alive", "hints"):
            self.nodes.learn(message.get("nodes"))
        if op == "error":
            if "cluster_time" in message:
                connection.clock_lead_ms = message["cluster_time"] - clock.now()
            if message["code"] == "overloaded" and self._handover.give_way():
                self.leave(error_of(message), to=connection.node)
                return
            if "id" not in message or message["code"] == "unauthorized":
                self._refuse(connection, error_of(message))
                return
        if not connection.hello:
            if op == "hello":
                self._greet(connection, message)
            return
        if op == "alive":
            self._epoch = max(self._epoch, message.get("epoch", 0))
        elif op == "node_lag":
            self._lookout.on_lag(message["ms"])
        elif op == "stopping":
            connection.is_stopping = True
            self._handover.begin(self.node_name, self._session.served_groups())
        elif op == "hints" and message.get("move") and not connection.is_stopping:
            self._handover.release()
            if offered := self.nodes.first_hint:
                self._handover.begin(self.node_name, self._session.served_groups(), offered)
        self._session.on_message(message)

    def _refuse(self, connection: Connection, error: AbreastError) -> None:
        """Takes a refusal of the whole connection. Work is given up once nothing is left to try."""
        tokens = self._tokens if error.code == "unauthorized" else None
        # A node that got no token has judged none.
        if is_transient(error) or (tokens and not connection.holder):
            self.leave(error)
            return
        is_rejection = not self._spare and self._note_refusal(connection.node, error)
        wait_ms = _TOKEN_WAIT_MS if tokens and not self.node else 0
        self._move(f"answered {error}", wait_ms=wait_ms, is_rejection=is_rejection)
        may_pass = False
        if tokens:
            tokens.renew()
            # A source that has given a good token before is likely to give one again.
            may_pass = tokens.renews and (self._has_been_greeted or tokens.may_have_been_good)
        if is_rejection:
            self._session.on_rejected(error, may_pass)

    def _note_refusal(self, node: str, error: AbreastError) -> bool:
        """Says whether nothing is left to try. One node speaks for all only about a token."""
        if error.code == "unauthorized":
            self._token_refusals += 1
            return self._token_refusals >= (2 if self._tokens else 1)
        if not self._refusers:
            self._refused_at = clock.now()
        self._refusers += {node}.difference(self._refusers)
        return self._have_all_refused

    def _note_unreached(self, node: str) -> str | None:
        """A node may be gone for good, so once another has refused, it has only the timeout.

        If it was the last to be counted, this returns the first that refused, to be asked again.
        """
        if not self._refusers or self._ms_until_overdue > 0 or self._have_all_refused:
            return None
        self._refusers += {node}.difference(self._refusers)
        return self._refusers[0] if self._have_all_refused else None

    def _objection(self, hello: Message) -> AbreastError | None:
        """Why a node that greets like this is of no use."""
        if hello["protocol"] != _PROTOCOL:
            problem = f"the node speaks protocol {hello['protocol']}, and this client {_PROTOCOL}"
            return AbreastError("unsupported", problem)
        if self.cluster not in (None, hello["cluster"]):
            problem = f"the node is in cluster {hello['cluster']}, not {self.cluster}"
            return AbreastError("wrong_cluster", problem)
        # A new folder has no epoch yet, and may turn out to be in the first.
        if (epoch := hello.get("epoch") or 1) < self._epoch:
            problem = f"the node is in epoch {epoch}, not {self._epoch}; it may have an old disk"
            return AbreastError("behind", problem)
        return None

    def _greet(self, connection: Connection, hello: Message, age_ms: float = 0) -> None:
        if objection := self._objection(hello):
            self._refuse(connection, objection)
            return
        self.cluster = hello["cluster"]
        if not self._tokens:
            self.users.note(hello.get("writers"))
        self._epoch = hello.get("epoch") or self._epoch
        self._token_refusals = 0
        self._refusers.clear()
        connection.hello = hello
        cluster_time = hello.get("cluster_time") or hello.get("time", math.nan)
        connection.clock_lead_ms = cluster_time + age_ms - clock.now()
        connection.watch_silence(connection.silence_ms)
        self.nodes.reached(connection.node)
        self.nodes.learn(hello.get("nodes"))
        if self._tokens and "time" in hello:
            self._tokens.set_clock(hello["time"] + age_ms)
        stays = self._has_been_greeted or hello.get("stay")
        home = None if stays else self.nodes.hint_besides(None)
        self._has_been_greeted = True
        if home and home != connection.node:
            self._spare = connection
            self._dial(home, _SPREAD_MS)
        else:
            self._drop_spare()
            self._settle(connection)

    def _settle(self, connection: Connection) -> None:
        self._spare, self._current = None, connection
        self._session.on_connected(connection.hello["revision"])
        self._enter("connected")
