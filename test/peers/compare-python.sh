#!/usr/bin/env bash
# Runs compare_python.py on photo records, with all servers on SERVER_CPUS and the job on JOB_CPUS. Needs Linux, Go and micromamba.
#
#   compare-python.sh DIRECTORY [RECORD_COUNT]
#
# With a RECORD_COUNT of 0, it only installs and builds. It uses the ports from BASE_PORT to BASE_PORT + 102.
# As root, DIRECTORY must be readable by everyone.
set -euo pipefail

directory=$(realpath -m "${1:?usage: compare-python.sh DIRECTORY [RECORD_COUNT]}")
record_count=${2:-2000000} port=${BASE_PORT:-7400}
on_servers=(taskset -c "${SERVER_CPUS:-0-2}") on_job=(taskset -c "${JOB_CPUS:-3-6}")
cd "$(dirname "$0")/../.."
if [[ ! -d $directory/install ]]; then
  micromamba create --quiet --yes --prefix "$directory/install" --channel conda-forge valkey-server=9.1.0 postgresql=18.6
  micromamba create --quiet --yes --prefix "$directory/clients" --channel conda-forge python=3.14 python-xxhash pyarrow redis-py hiredis psycopg psycopg-c
fi
go build -buildvcs=false -o "$directory/install/bin/telwick" ./cmd/telwick
((record_count > 0)) || exit 0
export PATH=$directory/install/bin:$PATH PYTHONPATH=$PWD/python/src TELWICK_ENDPOINTS=127.0.0.1:$port

data=$(mktemp -d -p "$directory")
trap 'kill $(jobs -p); wait; rm -rf "$data"' EXIT
as_user=()
if ((EUID == 0)); then
  chown nobody "$data"
  as_user=(setpriv --reuid nobody --regid nogroup --clear-groups)
fi
"${as_user[@]}" initdb -D "$data/postgresql" -U bench -A trust --locale C >/dev/null
"${on_servers[@]}" "${as_user[@]}" postgres -D "$data/postgresql" -h 127.0.0.1 -p $((port + 10)) -k "" -c shared_buffers=4GB -c max_wal_size=16GB 2>"$data/postgresql.log" &
postgresql_pid=$!
"${on_servers[@]}" valkey-server --bind 127.0.0.1 --port $((port + 11)) --dir "$data" --save "" >/dev/null &
valkey_pid=$!
"${on_servers[@]}" telwick dev --base-port "$port" --data-dir "$data/telwick" >"$data/telwick.log" 2>&1 &
telwick_pid=$!
"${on_job[@]}" telwick gateway --listen 127.0.0.1:$((port + 12)) --http-listen 127.0.0.1:$((port + 13)) --log-level error &
until telwick scan --count >/dev/null; do kill -0 $telwick_pid; done
"${on_job[@]}" telwick bench nightly --endpoints "$TELWICK_ENDPOINTS" --keys "$record_count" --jobs 1 --age-share 0.125 --zipf 0 \
  --duration 2s --write-only-duration 0s --change-interval 0s --max-write-p99 0 >"$data/load.log" 2>&1 || { cat "$data/load.log"; exit 1; }
"${on_job[@]}" "$directory/clients/bin/python" test/peers/compare_python.py --telwick-pid $telwick_pid --valkey-pid $valkey_pid --postgresql-pid $postgresql_pid \
  --node-address 127.0.0.1:$((port + 100)) --gateway-address 127.0.0.1:$((port + 13)) --valkey-port $((port + 11)) \
  --postgresql-url "postgresql://bench@127.0.0.1:$((port + 10))/postgres"
