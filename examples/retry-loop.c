/* Exactly-once transactions with libpq, through the failure of any node.
 *
 *   cc -I"$(pg_config --includedir)" retry-loop.c -lpq -o retry-loop
 *   ./retry-loop HOST:PORT,HOST:PORT,... COUNT
 *
 * It needs CREATE TABLE visit (client text), and reads the password from PGPASSWORD.
 */
#include <libpq-fe.h>
#include <poll.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

enum { VALUE_SIZE = 32, MAX_HOSTS = 16, SILENCE_TIMEOUT_MS = 1000, TIMEOUT_MS = 30000, MAX_OVERLOAD_DELAY_MS = 250 };

static char *hosts[MAX_HOSTS];
static int host_count, host_index;
static PGconn *connection;

static long get_time_ms(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * 1000 + now.tv_nsec / 1000000;
}

/* Runs a statement and copies its first value. Returns false after a retryable error. PQexec would
 * wait for ever on a paused node, whose kernel still acknowledges TCP segments. */
static bool run_query(const char *sql, const char *parameter, char *value) {
    if (!PQsendQueryParams(connection, sql, parameter != NULL, NULL, &parameter, NULL, NULL, 0)) return false;
    for (;;) {
        struct pollfd socket = {PQsocket(connection), POLLIN, 0};
        while (PQisBusy(connection))
            if (poll(&socket, 1, SILENCE_TIMEOUT_MS) <= 0 || !PQconsumeInput(connection)) return false;
        PGresult *result = PQgetResult(connection);
        if (!result) return true;
        const char *state = PQresultErrorField(result, PG_DIAG_SQLSTATE);
        if (state && !strcmp(state, "53000")) {
            usleep(rand() % MAX_OVERLOAD_DELAY_MS * 1000);
        } else if (state && strcmp(state, "40001") && strcmp(state, "40P01") && strncmp(state, "08", 2) && strncmp(state, "57P0", 4)) {
            fputs(PQresultErrorMessage(result), stderr);
            exit(1);
        }
        bool failed = PQresultStatus(result) == PGRES_FATAL_ERROR;
        if (value && PQntuples(result) > 0) snprintf(value, VALUE_SIZE, "%s", PQgetvalue(result, 0, 0));
        PQclear(result);
        if (failed) return false;
    }
}

/* Closing rolls the open transaction back, and the next attempt uses the next node. */
static void connect_to_next_node(void) {
    char uri[512];
    PQfinish(connection);
    snprintf(uri, sizeof uri, "postgres://quorate@%s/quorate?connect_timeout=2", hosts[host_index++ % host_count]);
    connection = PQconnectdb(uri);
}

static void run_transaction(bool (*work)(void)) {
    char uncertain_id[VALUE_SIZE] = "", status[VALUE_SIZE];
    for (long deadline = get_time_ms() + TIMEOUT_MS; get_time_ms() < deadline; usleep(20000)) {
        if (*uncertain_id) {
            if (!run_query("SELECT pg_xact_status($1)", uncertain_id, status)) connect_to_next_node();
            else if (!strcmp(status, "committed")) return;
            else if (!strcmp(status, "aborted")) *uncertain_id = 0;
        } else if (run_query("BEGIN", NULL, NULL) && work() && run_query("SELECT pg_current_xact_id()", NULL, uncertain_id) &&
                   run_query("COMMIT", NULL, NULL)) {
            return;
        } else {
            connect_to_next_node();
        }
    }
    fprintf(stderr, "timed out; uncertain transaction: '%s'; %s", uncertain_id, PQerrorMessage(connection));
    exit(1);
}

static bool insert_visit(void) { return run_query("INSERT INTO visit VALUES ($1)", "libpq", NULL); }

int main(int argc, char **argv) {
    if (argc != 3) return 2;
    srand(getpid());
    for (char *host = strtok(argv[1], ","); host && host_count < MAX_HOSTS; host = strtok(NULL, ",")) hosts[host_count++] = host;
    connect_to_next_node();
    long longest_ms = 0;
    for (int count = atoi(argv[2]); count > 0; count--) {
        long start = get_time_ms();
        run_transaction(insert_visit);
        if (get_time_ms() - start > longest_ms) longest_ms = get_time_ms() - start;
        usleep(10000);
    }
    PQfinish(connection);
    printf("longest_wait_ms=%ld\n", longest_ms);
}
