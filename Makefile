# Both main targets work on a fresh clone with only Python 3.11 or later.
PYTHON ?= python3
BIN := .venv/bin
CORES := $(shell getconf _NPROCESSORS_ONLN)
# Simulations fill every core, so tests on the real clock run after them, and leave room for the nodes that they start.
SIMULATED := $(BIN)/pytest -q -n auto --dist worksteal
REAL := $(SIMULATED) --maxprocesses 12

# Tests start hundreds of processes, and without cached bytecode each would compile the source anew.
unexport PYTHONDONTWRITEBYTECODE
# The order of a set of strings is a draw like any other. Give another seed to try another order.
export PYTHONHASHSEED ?= 0

.PHONY: demo test check test-long test-source test-installs lint compiled lock

demo: .venv/run.stamp
	-$(BIN)/python compile.py
	$(BIN)/hivewise demo --seconds $(or $(SECONDS),60)

# All but the long tests, so that it takes under 10 minutes on 2 cores. `.ci/run` runs every test.
test: lint compiled
	$(REAL) -m 'source and not long'
	HIVEWISE_BUILD=compiled $(SIMULATED) -m 'simulated and not source and not long'
	HIVEWISE_BUILD=compiled $(REAL) -m 'not simulated and not source and not long'

# The gate for merges: every test once, and 100 of CI's schedules.
check: lint compiled
	$(REAL) -m source
	HIVEWISE_BUILD=compiled $(SIMULATED) -m 'simulated and not source'
	HIVEWISE_BUILD=compiled $(REAL) -m 'not simulated and not source'
	$(BIN)/python -m bench.schedules 20000 100 --processes $(CORES)

# The rest: large simulations, long stories on real processes, and the other cases of wide sweeps.
test-long: compiled
	$(REAL) -m 'source and long'
	HIVEWISE_BUILD=compiled $(SIMULATED) -m 'simulated and not source and long'
	HIVEWISE_BUILD=compiled $(REAL) -m 'not simulated and not source and long'

# What those two run compiled, as it runs on a machine with no compiler.
test-source: .venv/dev.stamp
	$(SIMULATED) -m 'simulated and not source'
	$(REAL) -m 'not simulated and not source'

# Installs it in each documented way, on the oldest and the newest Python.
test-installs: .venv/dev.stamp
	$(BIN)/pytest -q -n 2 tests/installs

lint: .venv/dev.stamp
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy
	$(BIN)/lint-imports --no-logo

compiled: .venv/dev.stamp
	$(BIN)/python compile.py
	$(BIN)/python -m compileall -q src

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
