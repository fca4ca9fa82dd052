// Runs parameterized queries and transactions through node-postgres, and prints the results.
const { Pool } = require("pg");

async function main() {
  const pool = new Pool({ max: 4 });
  await pool.query(`CREATE TABLE parcel (id bigserial PRIMARY KEY, label text UNIQUE, weight numeric,
    fragile boolean, sent_at timestamptz, manifest jsonb, pallet_ids bigint[], photo bytea)`);
  const insert = `INSERT INTO parcel (label, weight, fragile, sent_at, manifest, pallet_ids, photo)
    VALUES ($1, $2, $3, $4, $5, $6, $7) RETURNING *`;
  for (let n = 0; n < 3; n++) {
    const values = [`parcel-${n}`, n / 4, n > 1, new Date(1e12), { n }, [n, 2], Buffer.from([0, n])];
    console.log(JSON.stringify((await pool.query({ name: "insert", text: insert, values })).rows));
  }
  const increment = "UPDATE parcel SET weight = weight + $1 WHERE id = ANY($2)";
  await Promise.all(Array.from({ length: 20 }, () => pool.query(increment, [1, [1]])));

  const client = await pool.connect();
  await client.query("BEGIN");
  await client.query("DELETE FROM parcel WHERE id = $1", [2]);
  await client
    .query("INSERT INTO parcel (label) VALUES ($1)", ["parcel-0"])
    .catch((error) => console.log(error.code, error.table, error.constraint, error.detail));
  console.log((await client.query("COMMIT")).command);
  client.release();
  console.log((await pool.query("SELECT id, weight FROM parcel ORDER BY id LIMIT $1", [5])).rows);
  await pool.end();
}

main();
