#!/usr/bin/env bash
# Times export and import against pg_dump and pg_restore, alternately, on the same records and on
# the cores of this script. Needs Linux, Go and micromamba.
#
#   compare-backup.sh DIRECTORY [-records N] [-rounds N]
#
# All data is written below DIRECTORY. As root, DIRECTORY must be readable by everyone.
set -euo pipefail

directory=$(realpath -m "${1:?usage: compare-backup.sh DIRECTORY [-records N] [-rounds N]}")
shift
cd "$(dirname "$0")"
SYSTEMS=postgresql RUN_COUNT=0 ./compare.sh "$directory"
go test -C ../.. -c -o "$directory/bin/jobs.test" ./test/jobs
PATH=$directory/install/postgresql/bin:$PATH TELWICK_BINARY=$directory/bin/telwick TMPDIR=$directory \
  "$directory/bin/jobs.test" -test.run '^$' -test.bench AgainstPostgreSQL -test.benchtime 1x -test.timeout 0 "$@"
