"""Keeps track of whom a client acts for, so that a commit is sent only as the user who made it."""

from dataclasses import dataclass


@dataclass
class User:
    name: str | None = None


class Users:
    def __init__(self) -> None:
        # The latest, even if its token has expired. The first gets its name once that is known.
        self.current = User()

    def note(self, name: str | None) -> None:
        """Takes the name of a token's holder, or a greeting's scope of writers."""
        if self.current.name is None:
            self.current.name = name
        elif name is not None:
            self.current = User(name)
