"""Runs transactions, pipelines, COPY and cursors through psycopg 3, and prints the results."""

import datetime
import decimal
import uuid

import psycopg
from psycopg.types.json import Jsonb

with psycopg.connect(target_session_attrs="read-write") as connection:
    connection.execute(
        "CREATE TABLE parcel (id bigserial PRIMARY KEY, label text UNIQUE, weight numeric(8, 2),"
        " reference uuid, sent_at timestamptz, manifest jsonb, pallet_ids bigint[], photo bytea)"
    )
    connection.commit()
    sent_at = datetime.datetime(2027, 1, 2, 3, 4, 5, 678, datetime.timezone.utc)
    rows = [
        (f"parcel-{n}", decimal.Decimal(n) / 4, uuid.UUID(int=n), sent_at, Jsonb({"n": n}), [n, 2], b"\0\1")
        for n in range(10)
    ]
    connection.cursor().executemany(
        "INSERT INTO parcel (label, weight, reference, sent_at, manifest, pallet_ids, photo)"
        " VALUES (%s, %s, %s, %s, %s, %s, %s)",
        rows,
    )
    for binary in (False, True):
        print(connection.execute("SELECT * FROM parcel WHERE id = ANY(%s) ORDER BY id", [[1, 3]], binary=binary).fetchall())
    # The statement is prepared on the server after five executions.
    print([connection.execute("SELECT label FROM parcel WHERE id = %s", [n]).fetchone() for n in range(8)])
    try:
        with connection.transaction():
            connection.execute("INSERT INTO parcel (label) VALUES ('parcel-1')")
    except psycopg.errors.UniqueViolation as error:
        print(error.sqlstate, error.diag.constraint_name, error.diag.message_detail)
    connection.commit()

    with connection.pipeline():
        updated = connection.execute("UPDATE parcel SET weight = weight + %s WHERE id < %s", [1, 4])
        total = connection.execute("SELECT sum(weight) FROM parcel")
    print(updated.rowcount, total.fetchone())
    connection.rollback()

    with connection.cursor().copy("COPY parcel (label, weight) FROM STDIN") as copy:
        copy.write_row(("tab\tand\nnewline", None))
    with connection.cursor().copy("COPY (SELECT label, weight FROM parcel ORDER BY id DESC LIMIT 2) TO STDOUT") as copy:
        print(list(copy.rows()))
    with connection.cursor(name="parcels") as cursor:
        cursor.execute("SELECT label, weight FROM parcel WHERE id > %s ORDER BY id", [5])
        print([column.name for column in cursor.description], cursor.fetchmany(2), cursor.fetchall())
