# shellcheck shell=bash disable=SC2034 # The scripts that source this file use its variables.
# Starts and stops a fresh cluster of Quorate or of the PostgreSQL peer, for the scripts that compare them.
benchmark_directory=$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")
quorate=${QUORATE:-$benchmark_directory/../bin/quorate}
base_port=${BASE_PORT:-15400}
work_directory=$(mktemp -d)
chmod 755 "$work_directory"
dev_pid=

start_quorate() {
    local ready_line
    "$quorate" dev --data-dir "$work_directory/quorate" --sql-port "$base_port" ${MEMORY:+--memory "$MEMORY"} \
        >"$work_directory/dev.out" &
    dev_pid=$!
    until ready_line=$(grep '^Ready' "$work_directory/dev.out"); do
        kill -0 "$dev_pid"
        sleep 0.2
    done
    [[ $ready_line =~ Node\ ([0-9]) ]]
    port=$((base_port + BASH_REMATCH[1] - 1)) user=quorate
}

start_postgresql() {
    "$benchmark_directory/ledger/postgres-peer.sh" start "$work_directory/postgresql" "$base_port" >/dev/null
    port=$base_port user=postgres
}

stop_servers() {
    if [[ -n $dev_pid ]]; then
        kill "$dev_pid" || true
        wait "$dev_pid" || true
        dev_pid=
        rm -rf "$work_directory/quorate"
    fi
    if [[ -d $work_directory/postgresql ]]; then
        "$benchmark_directory/ledger/postgres-peer.sh" stop "$work_directory/postgresql"
    fi
}

# start_servers quorate|postgresql: sets port, user and conninfo to those of the coordinator or the primary.
# Unless CLIENT_NODES=coordinator, the client_ variables spread clients over Quorate's nodes. That needs libpq 16.
start_servers() {
    "start_$1"
    conninfo="host=127.0.0.1 port=$port user=$user dbname=$user"
    client_addresses=127.0.0.1 client_ports=$port client_conninfo=$conninfo
    if [[ $1 == quorate && ${CLIENT_NODES:-all} == all ]]; then
        client_addresses=127.0.0.1,127.0.0.1,127.0.0.1,127.0.0.1,127.0.0.1
        client_ports=$(seq -s, "$base_port" $((base_port + 4)))
        client_conninfo="host=$client_addresses port=$client_ports load_balance_hosts=random user=$user dbname=$user"
    fi
    client_hosts=127.0.0.1:${client_ports//,/,127.0.0.1:}
}

# Summarizes the file of results, whose lines are a system, a name and a figure, separated by tabs.
print_results() {
    awk -F'\t' '!($2 in seen) { seen[$2]; names[count++] = $2 } { figures[$1, $2] = figures[$1, $2] " " $3 }
        END { for (i = 0; i < count; i++) print names[i] ":" figures["quorate", names[i]] " against" figures["postgresql", names[i]] }' \
        "$work_directory/results"
}

trap 'stop_servers; rm -rf "$work_directory"' EXIT
