# Both main targets work on a fresh clone with only Python 3.11 or later.
PYTHON ?= python3
BIN := .venv/bin
# pip would hide the compiler's progress for minutes, so the targets run compile.py themselves.
INSTALL := HIVEWISE_BUILD=source $(BIN)/pip install -c requirements.lock -e
# It uses every core that it may. `make check CORES=8` gives it fewer.
GATE := $(BIN)/python -m bench.gate $(if $(CORES),--cores $(CORES))

# Tests start hundreds of processes, and without cached bytecode each would compile the source anew.
unexport PYTHONDONTWRITEBYTECODE
# The order of a set of strings is a draw like any other. Give another seed to try another order.
export PYTHONHASHSEED ?= 0

.PHONY: demo test check test-long test-installs schedules rest durations lint compiled lock

demo: .venv/run.stamp
	-$(BIN)/python compile.py
	$(BIN)/hivewise demo --seconds $(or $(SECONDS),60)

# All but the long tests, so that it takes under 10 minutes on 2 cores. `.ci/run` runs every test.
test: lint compiled
	$(GATE) quick

# The gate for merges: every test once, and 100 of CI's schedules.
check: lint compiled
	$(GATE) quick long some-schedules

# Large simulations, long stories on real processes, and the other cases of wide sweeps.
test-long: compiled
	$(GATE) long

# Installs it in each documented way, on the oldest and the newest Python.
test-installs: .venv/dev.stamp
	$(GATE) installs

schedules: compiled
	$(GATE) schedules

# All that `.ci/run` does after `make test`.
rest: compiled
	$(GATE) long uncompiled redrawn installs spec mutations triggers failures schedules

# Orders the queue by how long each job took when it last ran in this clone.
durations: .venv/dev.stamp
	$(GATE) --adopt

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
	$(INSTALL) '.[compile]'
	touch $@

.venv/dev.stamp: pyproject.toml requirements.lock | $(BIN)/pip
	$(INSTALL) '.[dev]'
	touch $@

lock: | $(BIN)/pip
	$(BIN)/pip install -q uv
	$(BIN)/uv pip compile -q --universal --python-version 3.11 --extra dev --no-header --no-annotate \
		pyproject.toml -o requirements.lock
