#!/usr/bin/env bash
# Times the operations whose work grows with the data, on one node with a loaded ledger.
# It needs disk space for two copies of the rows: 160 MB for each million shipments.
#
#   growth.sh SHIPMENTS
set -euo pipefail
# shellcheck source=benchmarks/servers.sh
source "$(dirname "$(readlink -f "$0")")/servers.sh"
shipment_count=${1:?usage: growth.sh SHIPMENTS}
export QUORATE_HOSTS
QUORATE_HOSTS=$(get_address 1)

run_sql() { psql -X -q -At -v ON_ERROR_STOP=1 -c "$1" "$conninfo"; }
get_row_mebibytes() { du -sm "$cluster_directory/node1/rows" 2>/dev/null | cut -f1 || true; }

restart_node() {
    start_node 1
    wait_until_ready 1
}

rebuild_replica() {
    nodes=(1 2)
    start_node 2
    run_sql "SELECT quorate_add_learner(2, '$(get_address 2 100)')"
    wait_until_ready 2
}

wait_for_free_space() { while (($(get_row_mebibytes) > $1)); do sleep 0.5; done; }

nodes=(1)
start_servers quorate
print_duration 'Load' "$quorate" bench load --jobs 1 --shipments "$shipment_count"
kill_node 1
print_duration 'Start after a kill' restart_node
print_duration 'Backup' "$quorate" backup "$work_directory/backup"
rm -r "$work_directory/backup"
print_duration 'Verification' "$quorate" verify
row_mebibytes=$(get_row_mebibytes)
echo "Row files: $row_mebibytes MiB"
print_duration 'Rebuild' rebuild_replica
print_duration 'DROP TABLE' run_sql 'DROP TABLE shipment, shipment_event, ledger_entry'
print_duration 'Release of three quarters of the space' wait_for_free_space $((row_mebibytes / 4))
