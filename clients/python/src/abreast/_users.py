"""Keeps track of whom a client acts for, so that a commit is sent only as the user who made it."""

from dataclasses import dataclass


@dataclass
class User:
    name: str | None = None
    # What stays the same while the user has the same writer names.
    subject: str | None = None


class Users:
    def __init__(self) -> None:
        # The latest, even if its token has expired. The first gets its name once that is known.
        self.current = User()

    def note(self, name: str | None, subject: str | None = None) -> None:
        """Takes the name of a token's holder, or a greeting's scope of writers."""
        if self.current.name is None:
            self.current.name, self.current.subject = name, subject or name
        elif name is not None:
            self.current = User(name, subject or name)
