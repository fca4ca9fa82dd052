"""Runs binary queries, type introspection, COPY and a pool through asyncpg, and prints the results."""

import asyncio
import datetime
import decimal
import uuid

import asyncpg


async def run_application(connection):
    await connection.execute(
        "CREATE TYPE parcel_state AS ENUM ('booked', 'delivered');"
        "CREATE TABLE parcel (id bigserial PRIMARY KEY, label varchar(20) UNIQUE, weight numeric, reference uuid,"
        " sent_at timestamptz, transit interval, manifest jsonb, pallet_ids bigint[], state parcel_state)"
    )
    sent_at = datetime.datetime(2027, 1, 2, 3, 4, 5, 678, datetime.timezone.utc)
    transit = datetime.timedelta(days=2, seconds=5)
    await connection.executemany(
        "INSERT INTO parcel (label, weight, reference, sent_at, transit, manifest, pallet_ids, state)"
        " VALUES ($1, $2, $3, $4, $5, $6, $7, $8)",
        [
            (f"parcel-{n}", decimal.Decimal(n) / 4, uuid.UUID(int=n), sent_at, transit, '{"n": 1}', [n, 2], "booked")
            for n in range(10)
        ],
    )
    print(await connection.fetch("SELECT * FROM parcel WHERE id = ANY($1) ORDER BY id", [1, 3]))
    print(await connection.fetchval("SELECT count(*) FROM parcel WHERE state = ANY($1)", ["booked"]))
    statement = await connection.prepare("SELECT label, weight FROM parcel WHERE id = $1 AND sent_at < $2")
    print(statement.get_parameters(), statement.get_attributes(), await statement.fetch(1, sent_at))
    async with connection.transaction(isolation="serializable"):
        try:
            async with connection.transaction():
                await connection.execute("INSERT INTO parcel (label) VALUES ($1)", "parcel-1")
        except asyncpg.UniqueViolationError as error:
            print(error.sqlstate, error.constraint_name)
        print([row["id"] async for row in connection.cursor("SELECT id FROM parcel ORDER BY id", prefetch=3)])
    records = [("copied", decimal.Decimal("1.50"), [7, None])]
    print(await connection.copy_records_to_table("parcel", records=records, columns=["label", "weight", "pallet_ids"]))


async def run_user_types(connection):
    await connection.execute(
        "CREATE DOMAIN grams AS int CHECK (VALUE > 0);"
        "CREATE TYPE item AS (name text, weight grams, sizes int[]);"
        "CREATE TYPE band AS RANGE (subtype = float8);"
        "CREATE TABLE crate (weight grams, top item, items item[], days int4range, rates band, flags varbit)"
    )
    item = ("bolt", 5, [1, None])
    record = (7, item, [item, None], asyncpg.Range(1, 5), asyncpg.Range(0.5, None), asyncpg.BitString("101"))
    await connection.execute("INSERT INTO crate VALUES ($1, $2, $3, $4, $5, $6)", *record)
    await connection.copy_records_to_table("crate", records=[record])
    print(await connection.fetch("SELECT *, crate, ROW(weight, top) FROM crate"))
    for column, value in [("weight", 0), ("top", ("nut", 0, None)), ("items", [("nut", 0, None)])]:
        try:
            await connection.execute(f"INSERT INTO crate ({column}) VALUES ($1)", value)
        except asyncpg.CheckViolationError as error:
            print("INSERT", column, error.constraint_name)
        try:
            await connection.copy_records_to_table("crate", records=[(value,)], columns=[column])
        except asyncpg.CheckViolationError as error:
            print("COPY", column, error.constraint_name)


async def main():
    async with asyncpg.create_pool(min_size=1, max_size=2) as pool:
        async with pool.acquire() as connection:
            await run_application(connection)
            await run_user_types(connection)
        print(await pool.fetchrow("SELECT weight, pallet_ids FROM parcel WHERE label = $1", "copied"))


asyncio.run(main())
