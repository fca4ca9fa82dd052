# shellcheck shell=bash
# Starts, inspects and stops five local nodes. The caller sets cluster_directory and first_port.
# Environment: QUORATE (the launcher), MEMORY (of each node), and NODE_CORES, which gives each
# node that many cores of its own, as on five equal machines, and leaves the rest to the clients.
quorate=${QUORATE:-$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")/../bin/quorate}
nodes=(1 2 3 4 5)
declare -a node_pids=() node_hosts=()

get_address() { echo "${node_hosts[$1 - 1]:-127.0.0.1}:$((${first_port:?} + $1 - 1 + ${2:-0}))"; }
get_status_field() { curl -s -m 2 "$(get_address "$1" 200)/status" | grep -oP "\"$2\":\"?\K[a-z0-9]+" | head -n 1 || true; }
get_metric() { curl -sf -m 10 "$(get_address "$1" 200)/metrics" | awk -v name="$2" '$1 == name { print $2; is_found = 1 } END { exit !is_found }'; }
get_resident_mebibytes() { awk '/^VmRSS/ { print int($2 / 1024) }' "/proc/${node_pids[$1]}/status"; }
get_millis() { date +%s%3N; }
list_peers() { for node in "${nodes[@]}"; do echo "$node=$(get_address "$node" 100)"; done | paste -sd,; }

# list_hosts [OMITTED_NODE]
list_hosts() { for node in "${nodes[@]}"; do [[ $node == "${1:-}" ]] || get_address "$node"; done | paste -sd,; }

# list_client_hosts COORDINATOR: omits it if CLIENT_NODES=followers.
list_client_hosts() { list_hosts "$([[ ${CLIENT_NODES:-all} != followers ]] || echo "$1")"; }

# list_cores NODE|clients: its share of the cores that this shell may use.
list_cores() {
    local range selection
    if [[ -z ${NODE_CORES:-} ]]; then
        selection='1,$'
    elif [[ $1 == clients ]]; then
        selection="$((${#nodes[@]} * NODE_CORES + 1)),\$"
    else
        selection="$((($1 - 1) * NODE_CORES + 1)),$(($1 * NODE_CORES))"
    fi
    awk '/^Cpus_allowed_list/ { print $2 }' /proc/$$/status | tr , '\n' |
        while read -r range; do seq "${range%-*}" "${range#*-}"; done | sed -n "${selection}p" | paste -sd,
}

# start_node NODE [SERVER_OPTION...]: in the control group $cgroup_prefix$NODE, if the caller has set that prefix.
start_node() {
    (
        [[ -z ${cgroup_prefix:-} ]] || echo $BASHPID >"$cgroup_prefix$1/cgroup.procs"
        exec taskset -c "$(list_cores "$1")" "$quorate" server --node-id "$1" --data-dir "$cluster_directory/node$1" \
            --cluster "$(list_peers)" ${MEMORY:+--memory "$MEMORY"} \
            --sql-port $((first_port + $1 - 1)) --http-port $((first_port + $1 + 199)) "${@:2}"
    ) >>"${cluster_directory:?}/node$1.log" 2>&1 &
    node_pids[$1]=$!
}

kill_node() {
    kill -KILL "${node_pids[$1]}" 2>/dev/null || true
    wait "${node_pids[$1]}" 2>/dev/null || true
}

wait_until_ready() {
    until [[ $(get_status_field "$1" ready) == true ]]; do
        kill -0 "${node_pids[$1]}" || { tail "$cluster_directory/node$1.log" >&2 && return 1; }
        sleep 0.1
    done
}

# start_nodes [SERVER_OPTION...]
start_nodes() {
    local node
    mkdir -p "$cluster_directory"
    for node in "${nodes[@]}"; do start_node "$node" "$@"; done
    for node in "${nodes[@]}"; do wait_until_ready "$node"; done
}

stop_nodes() {
    ((${#node_pids[@]} > 0)) || return 0
    kill -CONT "${node_pids[@]}" 2>/dev/null || true
    kill "${node_pids[@]}" 2>/dev/null || true
    wait "${node_pids[@]}" 2>/dev/null || true
    node_pids=()
}

# run_client BENCH_ARGUMENT...: as one of $process_count processes on the clients' cores.
# With a carrier thread for each core, the virtual threads take half as much CPU again. See journal/many-connections.md.
run_client() {
    local cores core_count carrier_count
    cores=$(list_cores clients) core_count=$(tr , '\n' <<<"$cores" | wc -l)
    [[ -n ${NODE_CORES:-} ]] || core_count=$((core_count * 3 / 8))
    carrier_count=$((core_count > 2 * ${process_count:?} ? core_count / process_count : 2))
    QUORATE_JAVA_OPTIONS="-Djdk.virtualThreadScheduler.parallelism=$carrier_count ${CLIENT_JAVA_OPTIONS:-}" \
        exec taskset -c "$cores" "$quorate" bench "$@"
}
