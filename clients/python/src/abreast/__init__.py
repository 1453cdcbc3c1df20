"""The client of Abreast, a replicated graph store with groups of live Cypher queries."""

from ._blocking import Client, Group
from ._client import AsyncClient, AsyncGroup, Member, Members
from ._errors import AbreastError
from ._results import Committed, ConnectionState, Page, Revision, Rows, State
from ._values import GeoPoint, Point

__all__ = [
    "AbreastError",
    "AsyncClient",
    "AsyncGroup",
    "Client",
    "Committed",
    "ConnectionState",
    "GeoPoint",
    "Group",
    "Member",
    "Members",
    "Page",
    "Point",
    "Revision",
    "Rows",
    "State",
]
