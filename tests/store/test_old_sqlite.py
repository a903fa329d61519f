"""The store works within an old SQLite's limits, and never blames the file for them."""

import sqlite3

import pytest

from hivewise.node.store.store import StoreDamaged, StoreError
from tests.store.trips import add, erase, trip


def limit(monkeypatch, which, most):
    def connect(*args, connect=sqlite3.connect, **named):
        connection = connect(*args, **named)
        connection.setlimit(which, most)
        # Builds before 3.38 may have no JSON functions.
        connection.set_authorizer(lambda _, table, *rest: table == "json_each")
        return connection

    monkeypatch.setattr(sqlite3, "connect", connect)


def test_a_statement_keeps_to_999_values(start, monkeypatch):
    limit(monkeypatch, sqlite3.SQLITE_LIMIT_VARIABLE_NUMBER, 999)
    trips = [trip(50 + n / 100, segment=1 + n % 2) for n in range(1200)]
    assert [start().add([trips])[0][0].stored for _ in range(2)] == [1200, 0]
    assert erase(start(), segments=[1]).erased == 600
    assert erase(start(), ids=[o.id for o in trips]).erased == 600


def test_a_limit_that_cannot_be_kept_is_not_called_damage(start, monkeypatch):
    add(start(), 55)
    limit(monkeypatch, sqlite3.SQLITE_LIMIT_SQL_LENGTH, 200)
    with pytest.raises(StoreError, match=r"SQLite .* Keep the file") as raised:
        add(start(), *range(60, 160))
    assert not isinstance(raised.value, StoreDamaged)
    monkeypatch.undo()
    assert start().count == 1
