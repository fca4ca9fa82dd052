// Exactly-once transactions with node-postgres, through the failure of any node.
//
//   npm install pg && node retry-loop.js HOST:PORT,HOST:PORT,... COUNT
//
// It needs CREATE TABLE visit (client text), and reads the password from PGPASSWORD.
// A node on another host requires TLS: set PGSSLMODE=verify-full, or no-verify for a self-signed certificate.
const { Client, DatabaseError } = require('pg');
const { setTimeout: sleep } = require('node:timers/promises');

const MAX_OVERLOAD_DELAY_MILLIS = 250;
const hosts = process.argv[2].split(',');
let hostIndex = 0;
let client = null;

async function connect() {
  const host = hosts[hostIndex++ % hosts.length];
  client = new Client({ connectionString: `postgres://quorate@${host}/quorate`, connectionTimeoutMillis: 1000 });
  client.on('error', () => {}); // The next query reports the failure.
  await client.connect();
  const socket = client.connection.stream;
  socket.on('timeout', () => socket.destroy());
}

// The socket's timeout restarts at each keepalive from the server, which query_timeout would not.
async function query(text, values) {
  const socket = client.connection.stream.setTimeout(1000);
  try {
    return (await client.query(text, values)).rows;
  } catch (error) {
    error.retryable = !(error instanceof DatabaseError) || /^(40001|40P01|53000|08|57P0)/.test(error.code);
    throw error;
  } finally {
    socket.setTimeout(0);
  }
}

async function runTransaction(work) {
  let uncertainId = null;
  for (const deadline = Date.now() + 30000; Date.now() < deadline; await sleep(20)) {
    try {
      if (!client) await connect().catch((error) => {
        throw Object.assign(error, { retryable: !/^(28|3D)/.test(error.code) });
      });
      if (uncertainId) {
        const [{ status }] = await query('SELECT pg_xact_status($1) AS status', [uncertainId]);
        if (status === 'committed') return;
        if (status !== 'aborted') continue;
        uncertainId = null;
      }
      await query('BEGIN');
      await work();
      [{ id: uncertainId }] = await query('SELECT pg_current_xact_id() AS id');
      await query('COMMIT');
      return;
    } catch (error) {
      // Closing rolls the transaction back, and the next attempt uses the next node.
      client.connection.stream.destroy();
      client = null;
      if (!error.retryable) throw error;
      if (error.code === '53000') await sleep(Math.random() * MAX_OVERLOAD_DELAY_MILLIS);
    }
  }
  throw new Error(`timed out; uncertain transaction: ${uncertainId}`);
}

async function main() {
  let longestMillis = 0;
  for (let count = Number(process.argv[3]); count > 0; count--) {
    const start = Date.now();
    await runTransaction(() => query('INSERT INTO visit VALUES ($1)', ['node-postgres']));
    longestMillis = Math.max(longestMillis, Date.now() - start);
    await sleep(10);
  }
  await client.end();
  console.log(`longest_wait_ms=${longestMillis}`);
}

main();
