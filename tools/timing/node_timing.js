// Prints the milliseconds of each operation. The arguments are the repeat count and a batch's row count.
const { Client } = require('pg');

async function repeatOperation(name, count, operation) {
  for (let index = 0; index < count; ++index) {
    const start = performance.now();
    await operation();
    console.log(name, performance.now() - start);
  }
}

async function main(repeatCount, rowCount) {
  const client = new Client();
  await client.connect();
  const insertNote = () => client.query('INSERT INTO notes (body) VALUES ($1)', ['note']);
  const bodies = Array.from({ length: rowCount }, (_, row) => `note ${row}`);
  const insertBatch = `INSERT INTO notes (body) VALUES ${bodies.map((_, row) => `($${row + 1})`)}`;
  await repeatOperation('insert', repeatCount, insertNote);
  await repeatOperation('read', repeatCount, () => client.query('SELECT body FROM notes WHERE id = $1', [1]));
  await repeatOperation('block', repeatCount, async () => {
    await client.query('BEGIN');
    await insertNote();
    await client.query('COMMIT');
  });
  await repeatOperation('batch', 5, () => client.query(insertBatch, bodies));
  await client.end();
}

main(...process.argv.slice(2).map(Number));
