"""Lists and dictionaries that can't be changed, since a group's states share their rows."""

from typing import Any, NoReturn


def _refuse(*_: object, **__: object) -> NoReturn:
    raise TypeError("a result can't be changed; change a copy, such as one from records()")


class FrozenList(list[Any]):
    __slots__ = ()
    append = clear = extend = insert = pop = remove = reverse = sort = _refuse
    __setitem__ = __delitem__ = __iadd__ = __imul__ = _refuse

    def __reduce__(self) -> tuple[Any, ...]:
        """A copy is the caller's own, so it is an ordinary list."""
        return list, (list(self),)


class FrozenDict(dict[str, Any]):
    __slots__ = ()
    clear = pop = popitem = setdefault = update = _refuse
    __setitem__ = __delitem__ = __ior__ = _refuse

    def __reduce__(self) -> tuple[Any, ...]:
        """A copy is the caller's own, so it is an ordinary dictionary."""
        return dict, (dict(self),)


def freeze(value: object) -> Any:
    if type(value) is list:
        return FrozenList(map(freeze, value))
    if type(value) is dict:
        return FrozenDict({name: freeze(part) for name, part in value.items()})
    return value


def thaw(value: object) -> Any:
    """A copy that shares no list or dictionary with the original."""
    if isinstance(value, list):
        return list(map(thaw, value))
    if isinstance(value, dict):
        return {name: thaw(part) for name, part in value.items()}
    return value
