#!/usr/bin/env bash
# Runs workloads.sh on Quorate and on the PostgreSQL peer alternately, each time on a fresh cluster.
# Prints one line for each workload: the figures of Quorate's rounds against those of PostgreSQL's.
#
#   compare-workloads.sh [ROUNDS] [SECONDS]    default 3 rounds, and 20 s for each rate
set -euo pipefail
# shellcheck source=benchmarks/servers.sh
source "$(dirname "$(readlink -f "$0")")/servers.sh"
round_count=${1:-3}

for ((round = 1; round <= round_count; round++)); do
    for system in ${SYSTEMS:-quorate postgresql}; do
        start_servers "$system"
        "$benchmark_directory/workloads.sh" "$client_addresses" "$client_ports" "$user" "${2:-20}" |
            sed "s/^/$system\t/; s/=/\t/" >>"$work_directory/results"
        stop_servers
    done
done
print_results
