#!/usr/bin/env bash
# Records the log of the ledger on one local node, and times a replica that applies it.
#
#   apply.sh [ROUNDS] [APPLY_OPTION...]    default 3; see "quorate bench apply --help"
#
# SHIPMENTS (1000000), RECORD_SECONDS (120) and SQL_PORT (5441) change the recording. DATA_DIRECTORY keeps and reuses it.
set -euo pipefail
# shellcheck source=benchmarks/nodes.sh
source "$(dirname "$(readlink -f "$0")")/nodes.sh"
nodes=(1)
first_port=${SQL_PORT:-5441} work_directory=$(mktemp -d)
cluster_directory=${DATA_DIRECTORY:-$work_directory/data}
trap 'stop_nodes; rm -rf "$work_directory"' EXIT

if [[ ! -e $cluster_directory/first-lsn ]]; then
    start_nodes --bootstrap --log-retention 100000
    "$quorate" bench load --hosts "$(get_address 1)" --shipments "${SHIPMENTS:-1000000}"
    first_lsn=$(get_status_field 1 commit_lsn)
    # About one batch for each 100,000 writes.
    "$quorate" bench run --hosts "$(get_address 1)" --lightweight --clients 128 --read-percent 0 --batch-rate 0.2 \
        --warmup 0 --seconds "${RECORD_SECONDS:-120}" 2>/dev/null | tail -n 1
    stop_nodes
    echo "$first_lsn" >"$cluster_directory/first-lsn"
fi

# The memory settings that the launcher gives a large node.
export MALLOC_ARENA_MAX=8 MALLOC_MMAP_THRESHOLD_=262144 MALLOC_TRIM_THRESHOLD_=4194304 GLIBC_TUNABLES=glibc.malloc.hugetlb=1
export QUORATE_JAVA_OPTIONS="-Xmx7g -XX:-ZUncommit -XX:SoftMaxHeapSize=2g -XX:+UseTransparentHugePages -Xlog:pagesize=off ${QUORATE_JAVA_OPTIONS:-}"
for ((round = 1; round <= ${1:-3}; round++)); do
    "$quorate" bench apply --data-dir "$cluster_directory/node1" --first-lsn "$(<"$cluster_directory/first-lsn")" "${@:2}"
done
