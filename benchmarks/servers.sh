# shellcheck shell=bash disable=SC2034 # The scripts that source this file use its variables.
# Starts and stops a fresh cluster of Quorate or of the PostgreSQL peer, for the scripts that compare them.
benchmark_directory=$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")
# shellcheck source=benchmarks/nodes.sh
source "$benchmark_directory/nodes.sh"
base_port=${BASE_PORT:-15400}
work_directory=$(mktemp -d)
chmod 755 "$work_directory"
first_port=$base_port cluster_directory=$work_directory/quorate

start_quorate() {
    start_nodes --bootstrap
    coordinator=$(get_status_field 1 coordinator_id)
    port=$((base_port + coordinator - 1)) user=quorate
}

start_postgresql() {
    local node postmaster_pid pid
    "$benchmark_directory/ledger/postgres-peer.sh" start "$work_directory/postgresql" "$base_port" >/dev/null
    for node in "${nodes[@]}"; do
        postmaster_pid=$(head -n 1 "$work_directory/postgresql/server$((node - 1))/postmaster.pid")
        taskset -cp "$(list_cores "$node")" "$postmaster_pid" >/dev/null
        for pid in $(pgrep -P "$postmaster_pid"); do
            taskset -cp "$(list_cores "$node")" "$pid" &>/dev/null || true # A short-lived child may have exited.
        done
    done
    port=$base_port user=postgres
}

stop_servers() {
    stop_nodes
    rm -rf "$cluster_directory"
    if [[ -d $work_directory/postgresql ]]; then
        "$benchmark_directory/ledger/postgres-peer.sh" stop "$work_directory/postgresql"
    fi
}

# start_servers quorate|postgresql: sets port, user and conninfo to those of the coordinator or the primary.
start_servers() {
    "start_$1"
    conninfo="host=127.0.0.1 port=$port user=$user dbname=$user"
    select_client_hosts "$1"
}

# select_client_hosts quorate|postgresql: sets the client_ variables.
# They spread clients over Quorate's CLIENT_NODES: all, followers or coordinator. That needs libpq 16.
select_client_hosts() {
    client_addresses=127.0.0.1 client_ports=$port client_conninfo=$conninfo
    if [[ $1 == quorate && ${CLIENT_NODES:-all} != coordinator ]]; then
        client_addresses=$(list_client_hosts "$coordinator" | sed 's/:[0-9]*//g')
        client_ports=$(list_client_hosts "$coordinator" | sed 's/[0-9.]*://g')
        client_conninfo="host=$client_addresses port=$client_ports load_balance_hosts=random user=$user dbname=$user"
    fi
    client_hosts=127.0.0.1:${client_ports//,/,127.0.0.1:}
}

# print_duration NAME COMMAND...: prints the name and the milliseconds, separated by a tab.
print_duration() {
    local start_millis
    start_millis=$(date +%s%3N)
    "${@:2}" >"$work_directory/output" 2>&1 || { cat "$work_directory/output" >&2; return 1; }
    printf '%s\t%d\n' "$1" $(($(date +%s%3N) - start_millis))
}

# Summarizes the file of results, whose lines are a system, a name and a figure, separated by tabs.
print_results() {
    awk -F'\t' '!($2 in seen) { seen[$2]; names[count++] = $2 } { figures[$1, $2] = figures[$1, $2] " " $3 }
        END { for (i = 0; i < count; i++) print names[i] ":" figures["quorate", names[i]] " against" figures["postgresql", names[i]] }' \
        "$work_directory/results"
}

trap 'stop_servers; rm -rf "$work_directory"' EXIT
