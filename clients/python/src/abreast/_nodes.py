"""The addresses that a client knows, and the choice of the next one to try."""

import math
import random
import re
from collections.abc import Sequence
from urllib.parse import urlsplit

from . import _clock as clock

_SHUNNED_MS = 10_000
# A URL that ends like this stands for one cluster alone.
_CLUSTER = re.compile(r"/cluster/((?:[0-9a-f]{16}-)?[0-9a-f]{16})(/v1/ws)?/*$")


def cluster_named_by(urls: Sequence[str], given: str | None) -> str | None:
    named = {found[1] for url in urls if (found := _CLUSTER.search(url.strip()))}
    named.update([given] if given else [])
    if len(named) > 1:
        raise ValueError(f"the URLs name several clusters: {', '.join(sorted(named))}")
    return next(iter(named), None)


class Nodes:
    """Nodes hint at others that have room, so hints come before the caller's addresses.

    Behind a load balancer they may be out of reach. So once a hint has failed and none has ever
    worked, the caller's addresses come first, and get every second attempt. Until some node does
    useful work, no address is tried twice before all have been tried.
    """

    def __init__(self, urls: Sequence[str], follow_hints: bool, has_zone: bool) -> None:
        self._seeds = [node for url in urls if (node := _parse(url))]
        if not urls or len(self._seeds) < len(urls):
            raise ValueError(f"expected URLs of nodes, such as http://127.0.0.1:7400, not {urls}")
        self._follow_hints = follow_hints
        self._hints: list[str] = []
        self._failed_at: dict[str, float] = {}
        self._hint_worked = self._seed_failed_last = False
        # The first hint is in the client's zone, and may be lost together with its node.
        self._failures_until_doubt = 2 if has_zone else 1
        # The time of the first failure since a node last did useful work.
        self._trouble_at: float | None = None

    @property
    def all(self) -> list[str]:
        return list(dict.fromkeys(self._seeds + self._hints))

    def learn(self, urls: Sequence[str] | None) -> None:
        """Replaces the hints. A client that was given TLS never follows one to a plain address."""
        if not self._follow_hints or not urls:
            return
        scheme = "https" if any(seed.startswith("https") for seed in self._seeds) else "http"
        self._hints = [node for url in urls if (node := _parse(url)) and node.startswith(scheme)]
        self._failed_at = {
            node: at
            for node, at in self._failed_at.items()
            if self._is_shunned(node, self._trouble_at)
        }

    def reached(self, node: str) -> None:
        self._hint_worked |= node not in self._seeds

    def worked(self) -> None:
        self._trouble_at = None

    def failed(self, node: str) -> None:
        self._failed_at[node] = clock.now()
        if self._trouble_at is None:
            self._trouble_at = clock.now()
        self._seed_failed_last = node in self._seeds
        self._failures_until_doubt -= not self._seed_failed_last

    def next(self) -> str:
        if untried := self.besides(None, self._trouble_at, best_hints=1):
            return untried
        seed_is_due = self._doubts_hints or not all(map(self._is_shunned, self._seeds))
        others = [] if seed_is_due and not self._seed_failed_last else self._hints
        return min(self._seeds + others, key=lambda node: self._failed_at.get(node, -math.inf))

    def besides(
        self, other: str | None, at: float | None = None, best_hints: int | None = None
    ) -> str | None:
        """Draws another node that had not failed lately at the time `at`, by default now."""

        def untried(nodes: list[str]) -> list[str]:
            return [node for node in nodes if node != other and not self._is_shunned(node, at)]

        hints = [] if self._doubts_hints else untried(self._hints)[:best_hints]
        choices = hints or untried(self._seeds)
        return random.choice(choices) if choices else None

    def hint_besides(self, other: str | None) -> str | None:
        """The best hint that has not failed lately, even if no hint has worked yet."""
        return next((n for n in self._hints if n != other and not self._is_shunned(n)), None)

    @property
    def first_hint(self) -> str | None:
        return next((node for node in self._hints[:1] if not self._is_shunned(node)), None)

    @property
    def _doubts_hints(self) -> bool:
        return self._failures_until_doubt <= 0 and not self._hint_worked

    def _is_shunned(self, node: str, at: float | None = None) -> bool:
        since = self._failed_at.get(node, -math.inf)
        return (clock.now() if at is None else at) - since < _SHUNNED_MS


def _parse(text: str) -> str | None:
    """The base URL of a node, from a URL or `host:port`."""
    try:
        url = urlsplit(text.strip() if "://" in text else f"http://{text.strip()}")
        is_sound = url.hostname and url.port != 0 and not url.query and not url.fragment
    except ValueError:
        return None
    scheme = re.sub("^ws", "http", url.scheme)
    if scheme not in ("http", "https") or not is_sound:
        return None
    path = _CLUSTER.sub("", url.path).rstrip("/").removesuffix("/v1/ws")
    return f"{scheme}://{url.netloc.lower()}{path}"
