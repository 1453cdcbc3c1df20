"""Checks a push against the state before it, and applies it."""

from collections.abc import Collection

from ._errors import AbreastError, Message, ProtocolError
from ._results import Row, Rows, State, result_of, row_of
from ._values import dump, wrap

Result = Rows | AbreastError


def apply_push(
    before: State | None, push: Message, names: Collection[str], replaced: Collection[str]
) -> dict[str, Result]:
    """The members after a push. Those that are `replaced` have a new query, so must come whole."""
    is_delta = push["op"] == "delta"
    if before and push["revision"] <= before.revision:
        raise ProtocolError(f"revision {push['revision']} came after {before.revision}")
    if is_delta and (not before or push.get("base") != before.revision):
        raise ProtocolError(f"a delta on {push.get('base')} does not follow the state held")
    updates = push.get("members", {})
    if strangers := updates.keys() - names:
        raise ProtocolError(f"the group has no member {min(strangers)}")
    members = {}
    for name in names:
        held, update = before.members.get(name) if before else None, updates.get(name)
        if update and ("rows" in update or "error" in update):
            members[name] = _reuse(held, result_of(update))
        elif not held or not is_delta or name in replaced:
            raise ProtocolError(f"the member {name} did not come whole")
        else:
            members[name] = held if update is None else _edit(held, update)
    return members


def _edit(base: Result, edit: Message) -> Rows:
    if isinstance(base, AbreastError):
        raise ProtocolError("a delta edits a member that has no rows")
    misfit = ProtocolError("a delta's positions or count don't fit the rows held")
    kept: list[Row] = []
    start = 0
    for position in edit.get("remove", ()):
        if not start <= position < len(base.rows):
            raise misfit
        kept += base.rows[start:position]
        start = position + 1
    kept += base.rows[start:]
    rows: list[Row] = []
    start = 0
    for position, row in edit.get("add", ()):
        end = start + position - len(rows)
        if not start <= end <= len(kept):
            raise misfit
        rows += *kept[start:end], row_of(row)
        start = end
    rows += kept[start:]
    if len(rows) != edit.get("count"):
        raise misfit
    return Rows(base.columns, tuple(rows))


def _reuse(before: Result | None, now: Result) -> Result:
    """A member that came whole, made of the objects already held wherever they are the same."""
    if not (isinstance(before, Rows) and isinstance(now, Rows) and before.columns == now.columns):
        return now
    # Python's own equality would take 1, 1.0 and True for one value.
    held = {dump(wrap(row)): row for row in before.rows}
    rows = tuple(held.get(dump(wrap(row)), row) for row in now.rows)
    is_same = list(map(id, rows)) == list(map(id, before.rows))
    return before if is_same else Rows(before.columns, rows)
