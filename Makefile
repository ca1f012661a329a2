# Every target first installs the project into .venv. PYTHON selects the interpreter for a new one.
PYTHON ?= python3
BIN := .venv/bin
# Unlike pytest-xdist's `auto`, nproc counts only the cores that this process may use.
CORE_COUNT := $(shell env -u OMP_NUM_THREADS nproc 2>/dev/null || echo auto)

.PHONY: demo test lint install

demo: .venv/.installed
	rm -rf runs/demo
	$(BIN)/stagewise local --preset tiny --run-dir runs/demo --steps 60 \
		--workers-per-stage 4 --microbatches 32 \
		--attack zeros --attack noise,start_step=5 --attack stale,start_step=10 \
		--attack scale,target=input_gradient,start_step=15 \
		--attack noise,target=weight_gradient,start_step=20
	$(BIN)/stagewise audit runs/demo

# If a program cannot be installed, the other tests run, and the summary names what is missing.
test: .venv/.installed-dev
	-tests/install-programs
	OMP_NUM_THREADS=1 $(BIN)/pytest --numprocesses $(CORE_COUNT) --maxprocesses 14 --dist loadgroup

lint: .venv/.installed-dev
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy

install: .venv/.installed

$(BIN)/python:
	$(PYTHON) -m venv .venv

# The tested PyTorch release is installed first; the project's own requirement admits any newer one.
.venv/.installed: pyproject.toml | $(BIN)/python
	$(BIN)/python -m pip install --quiet torch==2.13.0
	$(BIN)/python -m pip install --quiet --editable .
	touch $@

.venv/.installed-dev: .venv/.installed
	$(BIN)/python -m pip install --quiet --editable '.[dev]'
	touch $@
