#!/usr/bin/env bash
# Runs Telwick and its peers in turn on the same cores, and prints a summary of every report in
# DIRECTORY/results. Needs Linux, Go and micromamba.
#
#   compare.sh DIRECTORY [FLAG...]
#
# Each FLAG is passed to every run. SCENARIOS, SYSTEMS and RUN_COUNT select the runs; with
# RUN_COUNT=0 the script only installs and builds. The system "baseline" runs the servers of
# BASELINE_BINARY, "valkey-sharded" has a primary on each server, and "mongodb-NAME" compresses pages with NAME.
# As root, DIRECTORY must be readable by everyone.
set -euo pipefail

directory=$(realpath -m "${1:?usage: compare.sh DIRECTORY [FLAG...]}")
shift
read -ra scenarios <<<"${SCENARIOS:-production night night2 warm warm-tls cold cold-tls peak peak-tls}"
read -ra systems <<<"${SYSTEMS:-telwick valkey valkey-sharded postgresql mongodb mongodb-snappy mongodb-zstd}"
declare -A packages=([valkey]=valkey-server=9.1.0 [postgresql]=postgresql=18.6 [mongodb]=mongodb=8.3.7)
declare -A scenario_flags=(
  [production]="--profile production"
  [dense]="--profile dense"
  [night]="--profile night"
  [night2]="--profile night --cores-per-node 2"
  [warm]="--profile throughput"
  [cold]="--profile cold --nodes 3 --keys 2300000 --partial-passes"
  [peak]="--profile writes --closed-loop-writers 256"
)

mkdir -p "$directory"/{bin,install,results}
cd "$(dirname "$0")"
go build -C ../.. -buildvcs=false -o "$directory/bin/telwick" ./cmd/telwick
go build -mod=mod -buildvcs=false -o "$directory/bin/peers" .
for system in "${systems[@]%-*}"; do
  if [[ -v packages[$system] && ! -d $directory/install/$system ]]; then
    micromamba create --quiet --yes --prefix "$directory/install/$system" --channel conda-forge "${packages[$system]}"
  fi
done

# check_readahead exits unless the disk has Linux's default, because a larger one multiplies a peer's cold reads.
check_readahead() {
  local device size
  device=$(findmnt --noheadings --nofsroot --output SOURCE --target "$directory")
  size=$(lsblk --noheadings --nodeps --output RA "$device")
  if ((size != 128)); then
    echo "$device reads ahead $((size)) KiB, expected 128: run blockdev --setra 256 $device" >&2
    exit 2
  fi
}

# run_scenario SCENARIO SYSTEM [FLAG...] keeps the report of a run that finishes, whatever its gates say.
run_scenario() {
  local scenario=$1 system=$2 flags command output
  shift 2
  read -ra flags <<<"${scenario_flags[${scenario%-tls}]}"
  [[ $scenario != *-tls ]] || flags+=(--tls)
  case $system in
    telwick) command=("$directory/bin/telwick" bench nightly --json) ;;
    baseline) command=("$directory/bin/telwick" bench nightly --json --server-binary "${BASELINE_BINARY:?}") ;;
    *)
      command=("$directory/bin/peers" run "${system%-*}" "$directory/install/${system%-*}/bin")
      [[ $system != mongodb-* ]] || flags+=(--scan-compression "${system#*-}")
      # Their pools stand for a connection pooler: more sessions on one core complete fewer writes.
      [[ $system == valkey* ]] || flags+=(--writing-clients 1)
      [[ $system != valkey-sharded ]] || flags+=(--sharded)
      # Each server holds as many records, and applies as many writes, as one of Telwick's four.
      [[ $scenario != production ]] || flags+=(--nodes 3 --keys 2250000 --partial-passes --rest-duration 1s)
      ;;
  esac
  # With its smallest cache, mongod holds about 500 MiB. Valkey keeps every record in memory.
  case ${scenario%-tls}.${system%-*} in
    cold.mongodb) flags+=(--memory-limit 1GiB) ;;
    production.mongodb) flags+=(--memory-limit 768MiB) ;;
    production.valkey | dense.valkey) flags+=(--memory-limit 0) ;;
  esac
  case ${scenario%-tls}.${system%-*} in
    cold.postgresql | cold.mongodb | production.postgresql | production.mongodb | dense.postgresql | dense.mongodb) check_readahead ;;
  esac
  output=$directory/results/$scenario.$system.$(date +%s)
  "${command[@]}" "${flags[@]}" --directory "$directory" "$@" >"$output.partial" 2>"$output.log" || true
  if [[ -s $output.partial ]]; then
    mv "$output.partial" "$output.json"
  else
    rm "$output.partial"
    echo "$scenario on $system did not finish; see $output.log" >&2
    status=1
  fi
}

status=0
for ((run = 0; run < ${RUN_COUNT:-3}; run++)); do
  for scenario in "${scenarios[@]}"; do
    for system in "${systems[@]}"; do
      [[ $scenario != cold* || $system != valkey* ]] || continue # Valkey keeps every record in memory.
      echo "$(date +%T) $scenario on $system" >&2
      run_scenario "$scenario" "$system" "$@"
    done
  done
done
((run == 0)) || "$directory/bin/peers" summarize "$directory"/results/*.json
exit $status
