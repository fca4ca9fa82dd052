#!/usr/bin/env bash
# Prints the cores that each group of threads uses in the next SECONDS, with a column for each label.
# A process that exits meanwhile is omitted.
#
#   thread-cpu.sh SECONDS LABEL=PID...
set -euo pipefail
seconds=${1:?usage: thread-cpu.sh SECONDS LABEL=PID...}

# Prints SAMPLE_INDEX, the label, an ID, the thread's name or "total", and its CPU ticks.
print_ticks() {
    local process pattern='^([0-9]+) \((.*)\)( [^ ]+){11} ([0-9]+) ([0-9]+) .*'
    for process in "${@:2}"; do
        sed -E "s/$pattern/$1\t${process%=*}\t\1\ttotal\t\4\t\5/" "/proc/${process#*=}/stat" || true
        cat "/proc/${process#*=}"/task/*/stat | sed -E "s/$pattern/$1\t${process%=*}\tthread\1\t\2\t\4\t\5/" || true
    done 2>/dev/null
}

{ print_ticks 0 "${@:2}" && sleep "$seconds" && print_ticks 1 "${@:2}"; } |
    awk -F '\t' -v tick_count=$((seconds * $(getconf CLK_TCK))) '
        function get_group(name) {
            if (name ~ /^(Z[A-Z]|G1 |GC Thread)/) return "collector"
            if (name ~ /^C[12] Compiler/) return "compiler"
            if (name ~ /^rocksdb/) return "flush and compaction"
            sub(/[-# ]*[0-9].*|-$/, "", name)
            return name
        }
        $1 == 0 { start_ticks[$3] = $5 + $6; next }
        {
            if (!($2 in has_label)) { has_label[$2]; labels[label_count++] = $2 }
            used_cores = ($5 + $6 - start_ticks[$3]) / tick_count
            cores[get_group($4), $2] += used_cores
            sums[get_group($4)] += used_cores
        }
        END {
            printf "%7s", "cores"
            for (i = 0; i < label_count; i++) printf " %11s", labels[i]
            print "  threads"
            fflush()
            for (group in sums) {
                if (sums[group] < 0.02) continue
                row = sprintf("%7.2f", sums[group])
                for (i = 0; i < label_count; i++) row = row sprintf(" %11.2f", cores[group, labels[i]])
                print row "  " group | "sort -rn"
            }
        }'
