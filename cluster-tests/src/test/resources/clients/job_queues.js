// Sends numbered jobs to pg-boss and graphile-worker until stdin ends, and works them off.
// It fails unless each job has run exactly once. The argument is a connection URI.
'use strict';
const assert = require('node:assert');
const { setTimeout: sleep } = require('node:timers/promises');
const PgBoss = require('pg-boss');
const graphile = require('graphile-worker');

const connectionString = process.argv[2];
const JOBS_AFTER_INPUT = 30;
let hasInputEnded = false;
process.stdin.on('end', () => (hasInputEnded = true)).resume();

async function startPgBoss(handleJob) {
  const boss = new PgBoss({ connectionString, monitorStateIntervalSeconds: 1, maintenanceIntervalSeconds: 1 });
  boss.on('error', error => assert.fail(error));
  await boss.start();
  await boss.createQueue('numbers');
  for (let count = 0; count < 3; count++) {
    await boss.work('numbers', { batchSize: 20, pollingIntervalSeconds: 0.5 }, async jobs =>
      jobs.forEach(job => handleJob(job.data.number)));
  }
  return {
    sendJob: number => boss.send('numbers', { number }),
    countJobs: () => boss.getQueueSize('numbers', { before: 'completed' }),
    stop: () => boss.stop(),
  };
}

async function startGraphileWorker(handleJob) {
  const logger = new graphile.Logger(() => (level, message) => {
    if (level === 'error' || level === 'warning') console.log(`graphile-worker ${level}: ${message}`);
  });
  const runner = await graphile.run({
    connectionString,
    logger,
    concurrency: 3,
    noHandleSignals: true,
    taskList: { numbers: async ({ number }) => handleJob(number) },
  });
  const utilities = await graphile.makeWorkerUtils({ connectionString, logger });
  return {
    sendJob: number => runner.addJob('numbers', { number }, number % 2 ? { queueName: 'serial' } : { jobKey: `${number}` }),
    countJobs: () =>
      utilities.withPgClient(async client => (await client.query('SELECT id FROM graphile_worker.jobs')).rowCount),
    stop: () => runner.stop().then(() => utilities.release()),
  };
}

async function runQueue(name, startQueue) {
  const handledNumbers = [];
  const queue = await startQueue(number => {
    if (handledNumbers.push(number) === 10) console.log(`${name} is working`);
  });
  const sentNumbers = [];
  for (let remaining = JOBS_AFTER_INPUT; remaining > 0; remaining -= hasInputEnded ? 1 : 0) {
    await queue.sendJob(sentNumbers.length);
    sentNumbers.push(sentNumbers.length);
    await sleep(10);
  }
  while ((await queue.countJobs()) > 0) await sleep(100);
  await queue.stop();
  assert.deepStrictEqual(handledNumbers.sort((a, b) => a - b), sentNumbers);
  console.log(`${name} ran each job once`);
}

Promise.all([runQueue('pg-boss', startPgBoss), runQueue('graphile-worker', startGraphileWorker)]).catch(error => {
  console.log(error);
  process.exit(1);
});
