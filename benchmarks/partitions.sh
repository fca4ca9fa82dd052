#!/usr/bin/env bash
# Is freight.sh with partitioned events. During each trial, a partition is created, filled and dropped every two seconds.
set -euo pipefail
benchmark_directory=$(dirname "$(readlink -f "$0")")

# A statement that a failover interrupts is skipped. The last round leaves no row for the invariants to find.
rotate_partitions() {
    local ports
    ports=$(seq -s, "${SQL_PORT:-5441}" $((${SQL_PORT:-5441} + 4)))
    while ((SECONDS < ${ROTATION_SECONDS:-15})); do
        PGPASSWORD=$QUORATE_PASSWORD psql -X -q -h 127.0.0.1,127.0.0.1,127.0.0.1,127.0.0.1,127.0.0.1 -p "$ports" -U quorate \
            -c 'CREATE TABLE IF NOT EXISTS expired_event PARTITION OF shipment_event FOR VALUES FROM (MINVALUE) TO (0)' \
            -c "INSERT INTO shipment_event SELECT -n, 1, 1, 'expired' FROM generate_series(1, 1000) AS n ON CONFLICT DO NOTHING" \
            -c 'DROP TABLE IF EXISTS expired_event' || echo 'a rotation failed' >&2
        sleep 2
    done
}
export -f rotate_partitions
SETUP_SQL=$benchmark_directory/ledger/partition-events.sql PROFILE_COMMAND=rotate_partitions exec "$benchmark_directory/freight.sh" "$@"
