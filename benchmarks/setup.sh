#!/usr/bin/env bash
# Builds what the benchmarks need inside the checkout. Requires python3 and micromamba.
#   benchmarks/setup.sh          .venv, the load generator, and etcd with apt if it is absent
#   benchmarks/setup.sh --peers  also PostgreSQL 18
set -euo pipefail
cd "$(dirname "$0")/.."
tools="$PWD/.tools"

scripts/setup --etcd
.venv/bin/python -m pip install --quiet --constraint constraints.txt duckdb psutil trustme

[ -x "$tools/go/bin/go" ] || micromamba create -qy -p "$tools/go" -c conda-forge 'go-nocgo>=1.25'
# Without cgo the program is statically linked, so it can be copied to other machines.
CGO_ENABLED=0 "$tools/go/bin/go" -C benchmarks/loadgen build -buildvcs=false -o "$tools/bin/loadgen"

if [ "${1:-}" = --peers ] && [ ! -x "$tools/postgresql/bin/postgres" ]; then
    micromamba create -qy -p "$tools/postgresql" -c conda-forge postgresql=18
fi
