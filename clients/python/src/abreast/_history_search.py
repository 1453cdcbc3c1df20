"""Takes a feed to every node in turn, since nodes keep histories of different lengths."""

import math
from collections import Counter
from functools import partial

from . import _clock as clock
from ._errors import AbreastError
from ._session import Session

_PAUSE_MS = 1000
# A load balancer may pick the same node several times running.
_DIALS_FOR_EACH_NODE = 4


class HistorySearch:
    """A node has been asked only once it has answered.

    One that doesn't is probed until the client's timeout, and dialled again when it greets. A
    shared address is tried again in rounds, ever further apart since each disturbs other work.
    """

    def __init__(self, session: Session, after_revision: bool = False) -> None:
        link = session.link
        self._session = session
        self._ends_at = math.inf
        self._round_ms = _PAUSE_MS / 2
        self._next_round_at = -math.inf
        # The address and the name of the node that gave the last revision.
        self._giver = (link.node, link.node_name) if after_revision else (None, "")
        # The addresses known since then, with the most nodes that each has had.
        self._sources = {link.node: link.shared_by} if after_revision and link.node else {}
        self._answers: dict[str, set[str]] = {}
        self._dials: Counter[str] = Counter()

    def note_sources(self) -> None:
        link = self._session.link
        for address in link.nodes.all:
            self._sources.setdefault(address, 1)
        if link.node:
            self._sources[link.node] = max(link.shared_by, self._sources.get(link.node, 1))

    def on_refusal(self, refusal: AbreastError) -> float | None:
        """May leave the node. Gives the wait before asking again, unless the search is over."""
        link, now = self._session.link, clock.now()
        self._ends_at = min(self._ends_at, now + self._session.timeout_ms)
        self.note_sources()
        self._answers.setdefault(link.node or "", set()).add(link.node_name)
        unasked = [address for address in self._sources if not self._is_asked(address)]
        for address in unasked:
            has_answered = address in self._answers
            most_dials = self._sources[address] * _DIALS_FOR_EACH_NODE if has_answered else 1
            if self._dials[address] < most_dials:
                self._dials[address] += 1
                link.leave(refusal, to=address)
                return 0
        # The timeout ends the wait for nodes that have been dialled, and never a round.
        if not unasked or now >= self._ends_at:
            return None
        is_due = now >= self._next_round_at
        if is_due:
            self._round_ms *= 2
            self._next_round_at = min(now + self._round_ms, self._ends_at - _PAUSE_MS)
        for address in unasked:
            if address not in self._answers:
                link.probe(address, partial(self._dials.pop, address, 0))
            elif is_due:
                del self._dials[address]
        return min(_PAUSE_MS, self._ends_at - now)

    def _is_asked(self, address: str) -> bool:
        names = self._answers.get(address, set())
        giver_address, giver_name = self._giver
        has_giver = address != giver_address or giver_name in names
        return len(names) >= self._sources[address] and has_giver
