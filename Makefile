# Both main targets work on a fresh clone with only Python 3.11 or later.
PYTHON ?= python3
BIN := .venv/bin
PYTEST := $(BIN)/pytest -q -n auto --maxprocesses 8 --dist worksteal

.PHONY: demo test test-source test-installs lock

demo: .venv/run.stamp
	-$(BIN)/python compile.py
	$(BIN)/hivewise demo --seconds $(or $(SECONDS),60)

test: .venv/dev.stamp
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy
	$(BIN)/lint-imports --no-logo
	$(BIN)/python compile.py
	$(PYTEST) -m source
	HIVEWISE_BUILD=compiled $(PYTEST) -m 'not source'

# What `test` runs compiled, as it runs on a machine with no compiler.
test-source: .venv/dev.stamp
	$(PYTEST) -m 'not source'

# Installs it in each documented way, on the oldest and the newest Python.
test-installs: .venv/dev.stamp
	$(BIN)/pytest -q tests/installs

$(BIN)/pip:
	$(PYTHON) -m venv .venv

.venv/run.stamp: pyproject.toml requirements.lock | $(BIN)/pip
	$(BIN)/pip install -q -c requirements.lock -e '.[compile]'
	touch $@

.venv/dev.stamp: pyproject.toml requirements.lock | $(BIN)/pip
	$(BIN)/pip install -q -c requirements.lock -e '.[dev]'
	touch $@

lock: | $(BIN)/pip
	$(BIN)/pip install -q uv
	$(BIN)/uv pip compile -q --universal --python-version 3.11 --extra dev --no-header --no-annotate \
		pyproject.toml -o requirements.lock
