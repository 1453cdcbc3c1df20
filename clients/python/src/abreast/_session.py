"""A client's unfinished operations, started again in their first order on each new connection."""

import itertools
import math
from abc import ABC, abstractmethod
from collections.abc import Sequence

from . import _clock as clock
from ._delay import Delay
from ._errors import AbreastError, Message, closed_error, error_of, is_transient
from ._home import Home
from ._link import Link, Options
from ._quarantine import Loss, Quarantine
from ._values import request

_MOST_OPERATIONS = 100_000
# A message that comes sooner after a notice of lag may have been sent together with it.
_RUN_GAP_MS = 500


class Operation(ABC):
    """A request, a group or a feed. Each connection makes an attempt at it."""

    quarantine: Quarantine | None = None

    def __init__(self, session: "Session") -> None:
        self.session = session
        self.attempt_id = self.failures = 0
        self.retry = clock.Timer()
        self.is_paused = False

    @property
    def next(self) -> "Operation | None":
        """The operation that waits for this one to be sent."""
        return None

    @abstractmethod
    def attempt(self) -> tuple[int, str] | None:
        """The id and the text of a request, unless it must wait."""

    @abstractmethod
    def receive(self, message: Message) -> None: ...

    @abstractmethod
    def refused(self, error: AbreastError) -> bool:
        """Takes a refusal that may pass, and says whether another node should be tried."""

    @abstractmethod
    def disconnected(self, reason: str) -> None: ...

    @abstractmethod
    def failed(self, error: AbreastError, answered: bool) -> None: ...

    def elsewhere(self, error: AbreastError) -> float | None:
        """How long to wait, if another node may lack the reason for this final refusal."""
        return None


class Subscription(Operation):
    """An operation that lasts: a group or a feed."""

    is_group = is_served = is_closing = False

    def attempt_anew(self) -> tuple[int, str] | None:
        """A request that would prepare another node for it."""
        return None

    def review(self) -> None:
        """Looks again at whether it is live."""

    def overhear(self, came_at: float) -> None:
        """Takes a message that shows that no notice of lag is on its way."""

    def close(self) -> None:
        self.is_closing = True
        self.session.tell(self, op="unsubscribe")
        self.session.fail(self, closed_error())


class Session:
    def __init__(self, urls: Sequence[str], options: Options) -> None:
        self.home = Home()
        self.timeout_ms = options.get("timeout", 30) * 1000
        # Those of this client's last commit, and of the latest that any node has mentioned.
        self.written_revision = self.newest_revision = self.revision_time = 0
        self.new_id = itertools.count(1).__next__
        self.delay = Delay(self._probe)
        self._operations: dict[Operation, None] = {}
        self._subscriptions: dict[Subscription, None] = {}
        self._attempts: dict[int, Operation] = {}
        # When the last message came if it was a notice of lag, and when that run of notices began.
        self._notice_at = self._run_began_at = -math.inf
        self.link = Link(urls, options, self)

    def add(self, operation: Operation) -> None:
        self.home.check()
        if self.link.state.status == "closed":
            operation.failed(closed_error(), answered=False)
        elif len(self._operations) >= _MOST_OPERATIONS:
            problem = f"this client has {_MOST_OPERATIONS} unanswered requests; slow down"
            operation.failed(AbreastError("overloaded", problem), answered=False)
        else:
            self._operations[operation] = None
            if isinstance(operation, Subscription):
                self._subscriptions[operation] = None
            self.start(operation)

    def start(self, operation: Operation | None) -> None:
        """Makes an attempt at an operation that is due one, and at those that waited for it."""
        while operation and self._attempt(operation):
            operation = operation.next

    def pause(self, subscription: Subscription) -> None:
        if subscription in self._operations and not subscription.is_paused:
            subscription.is_paused = True
            self.tell(subscription, op="unsubscribe")
            self._interrupt(subscription, "the group is paused", None)

    def resume(self, subscription: Subscription) -> None:
        if subscription.is_paused:
            subscription.is_paused = False
            self.start(subscription)

    def tell(self, operation: Operation, **fields: object) -> None:
        """Sends a request about an operation's current attempt, if it has one."""
        if operation.attempt_id in self._attempts:
            self.link.send(request(**fields, id=operation.attempt_id))

    def remove(self, operation: Operation) -> None:
        self._forget_attempt(operation)
        self._operations.pop(operation, None)
        if isinstance(operation, Subscription):
            self._subscriptions.pop(operation, None)

    def fail(self, operation: Operation, error: AbreastError, answered: bool = False) -> None:
        if operation in self._operations:
            self.remove(operation)
            operation.failed(error, answered)

    def review_groups(self) -> None:
        for subscription in list(self._subscriptions):
            subscription.review()

    def close(self) -> None:
        for subscription in self._subscriptions:
            subscription.is_closing = True
        self.link.close()
        for operation in list(self._operations):
            self.fail(operation, closed_error())

    def served_groups(self) -> dict[int, str]:
        served = [it for it in self._subscriptions if it.is_served]
        return dict(attempt for it in served if (attempt := it.attempt_anew()))

    def on_connected(self, revision: int) -> None:
        self.delay.note_in_time()
        self.newest_revision = max(self.newest_revision, revision)
        for operation in list(self._operations):
            self.start(operation)

    def on_disconnected(self, reason: str, loss: Loss | None) -> None:
        self.delay.reset()
        for operation in list(self._operations):
            self._interrupt(operation, reason, loss)

    def on_rejected(self, error: AbreastError, may_pass: bool) -> None:
        """The nodes turn this client away. If that may pass, groups and feeds wait for it."""
        for operation in list(self._operations):
            if not (may_pass and isinstance(operation, Subscription)):
                self.fail(operation, AbreastError(error.code, error.message))

    def on_slow_message(self, ms: float) -> None:
        if self.delay.on_wait(ms):
            self.review_groups()

    def on_message(self, message: Message) -> None:
        op, now = message["op"], clock.now()
        if now - self._notice_at >= _RUN_GAP_MS:
            self._run_began_at = now
        self._notice_at = now if op == "lagging" else -math.inf
        if op == "committed":
            self.delay.on_committed(message["time"])
        if self.delay.on_message(self.link.message_length):
            self.review_groups()
        operation = self._attempts.get(message.get("id", 0))
        if operation and op == "error" and message.get("request") != "modify":
            self._refuse(operation, message)
        elif operation:
            self._deliver(operation, message)
        elif self.delay.on_answer(message.get("id", 0)):
            self.review_groups()
        # A congested socket delays notices, so only a quiet one or a group's own push ends a lag.
        if op == "alive":
            for subscription in list(self._subscriptions):
                subscription.overhear(self._run_began_at)
        elif op in ("snapshot", "delta") and isinstance(operation, Subscription):
            operation.overhear(now)
        self.delay.probe_if_due(
            lambda: any(it.is_served and it.is_group for it in self._subscriptions)
        )

    def _deliver(self, operation: Operation, message: Message) -> None:
        if "time" in message:
            self.newest_revision = max(self.newest_revision, message["revision"])
            self.revision_time = max(self.revision_time, message["time"])
            self.link.confirm_working()
        if message["op"] == "committed":
            self.written_revision = max(self.written_revision, message["revision"])
        operation.failures = 0
        operation.receive(message)

    def _refuse(self, operation: Operation, message: Message) -> None:
        """The operation tries the same node again if that serves a group, or no other has room."""
        del self._attempts[operation.attempt_id]
        if operation.quarantine:
            operation.quarantine.answered()
        error = error_of(message)
        if not is_transient(error):
            wait_ms = operation.elsewhere(error)
            if wait_ms is None:
                self.fail(operation, error, answered=True)
            elif wait_ms > 0:
                self._start_in(wait_ms, operation)
            return
        is_overloaded = error.code == "overloaded"
        is_last_resort = is_overloaded and not message.get("nodes") and self.link.shared_by == 1
        wants_to_move = operation.refused(error) and not is_last_resort
        if wants_to_move and not any(it.is_served for it in self._subscriptions):
            self.link.leave(error)
        elif error.code == "out_of_order":
            self.start(operation)
        elif operation in self._operations:
            wait_ms = error.retry_after_ms + clock.backoff(25, 400, operation.failures)
            operation.failures += 1
            self._start_in(wait_ms, operation)
            if is_overloaded and isinstance(operation, Subscription):
                self.link.report(error)

    def _probe(self) -> int:
        """Ending a group that doesn't exist is the cheapest request that has an answer."""
        probe_id = self.new_id()
        self.link.send(request(op="unsubscribe", id=probe_id))
        return probe_id

    def _attempt(self, operation: Operation) -> bool:
        is_due = operation in self._operations and operation.attempt_id not in self._attempts
        if not is_due or not self.link.node or operation.is_paused or operation.retry.is_set:
            return False
        quarantine = operation.quarantine
        if quarantine and (hold_ms := quarantine.hold_ms(self.link.node_name)):
            self._start_in(hold_ms, operation)
            return False
        attempt = operation.attempt()
        if not attempt:
            return False
        operation.attempt_id, text = attempt
        if quarantine:
            quarantine.started()
        self._attempts[operation.attempt_id] = operation
        self.link.send(text)
        return True

    def _start_in(self, ms: float, operation: Operation) -> None:
        operation.retry.set(ms, lambda: self.start(operation))

    def _forget_attempt(self, operation: Operation) -> None:
        operation.retry.cancel()
        self._attempts.pop(operation.attempt_id, None)

    def _interrupt(self, operation: Operation, reason: str, loss: Loss | None) -> None:
        self._forget_attempt(operation)
        if operation.quarantine:
            operation.quarantine.disconnected(loss)
        operation.disconnected(reason)
