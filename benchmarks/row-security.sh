#!/usr/bin/env bash
# Runs the ledger on one cluster with a policy on every table and without, alternately, and prints one line for each run.
#
#   row-security.sh [ROUNDS] [SECONDS]    default 3 rounds of 30 s, after one that warms up
set -euo pipefail
benchmark_directory=$(dirname "$(readlink -f "$0")")
# shellcheck source=benchmarks/servers.sh
source "$benchmark_directory/servers.sh"
ledger=$benchmark_directory/ledger/ledger.sh

start_servers quorate
"$ledger" load "$conninfo" "${SHIPMENTS:-1000000}"
psql -X -q -v ON_ERROR_STOP=1 -d "$conninfo" -f "$benchmark_directory/ledger/tenants.sql"
for ((round = 0; round <= ${1:-3}; round++)); do
    roles=(ledger_exempt ledger_tenant)
    for index in 0 1; do
        role=${roles[(index + round) % 2]}
        output=$(PGOPTIONS="-c role=$role -c app.tenant=1" taskset -c "$(list_cores clients)" \
            "$ledger" run "$client_conninfo" "${2:-30}" "${QUORATE_CLIENTS:-128}") || { echo "$output"; exit 1; }
        ((round == 0)) || echo "round=$round role=$role ${output##*$'\n'}"
    done
done
