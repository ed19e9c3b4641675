// Exits with an exception if node-postgres gets a wrong result. The PG* variables name the server.
const assert = require('assert');
const { Pool, types } = require('pg');
const Cursor = require('pg-cursor');

// How these two are parsed depends on the version of pg-types, so they stay text.
for (const oid of [types.builtins.DATE, types.builtins.TIMESTAMP]) types.setTypeParser(oid, String);

async function checkValues(pool) {
  await pool.query(`CREATE TABLE node_values (a BIGINT, b REAL, c TEXT, d BLOB, e BOOLEAN, f NUMERIC(12, 2),
                                              g DATE, h TIMESTAMP, i TIMESTAMPTZ, j JSON)`);
  const values = ['9007199254740993', 0.1, "it's é", Buffer.from([0, 255]), true, '19.90', new Date(2024, 1, 29),
                  new Date(2024, 1, 29, 23, 30), new Date(), { list: [1] }];
  await pool.query('INSERT INTO node_values VALUES ($1, $2, $3, $4, $5, $6, $7, $8, $9, $10)', values);
  const { rows } = await pool.query({ text: 'SELECT * FROM node_values', rowMode: 'array' });
  values.splice(6, 2, '2024-02-29', '2024-02-29 23:30:00');
  assert.deepStrictEqual(rows, [values]);
}

async function checkInferredParameters(pool) {
  await pool.query('CREATE TABLE node_items (id INTEGER PRIMARY KEY, amount INTEGER)');
  const ids = [...Array(20).keys()];
  await Promise.all(ids.map((id) => pool.query(
      { name: 'insert', text: 'INSERT INTO node_items VALUES ($1, $2)', values: [id, 10] })));
  const { rows } = await pool.query(
      'SELECT sum(amount) AS total FROM node_items WHERE id = ANY($1) GROUP BY amount HAVING sum(amount) > $2',
      [[1, 2, 3], 25]);
  assert.deepStrictEqual(rows, [{ total: '30' }]);
  const { rows: [item] } = await pool.query('SELECT amount FROM node_items WHERE id = 1');
  const updated = await pool.query('UPDATE node_items SET amount = $1 WHERE id = 1 RETURNING amount',
                                   [item.amount + 100]);
  assert.deepStrictEqual(updated.rows, [{ amount: 110 }]);
  await assert.rejects(pool.query('INSERT INTO node_items VALUES ($1, 0)', [1]), { code: '23505' });
}

async function checkBlockAndCursor(pool) {
  const client = await pool.connect();
  await client.query('BEGIN');
  assert.strictEqual((await client.query('DELETE FROM node_items WHERE id < $1', [5])).rowCount, 5);
  await client.query('COMMIT');
  const cursor = client.query(new Cursor('SELECT id FROM node_items'));
  assert.deepStrictEqual([(await cursor.read(10)).length, (await cursor.read(10)).length], [10, 5]);
  await cursor.close();
  client.release();
}

async function main() {
  const pool = new Pool({ max: 4 });
  await checkValues(pool);
  await checkInferredParameters(pool);
  await checkBlockAndCursor(pool);
  await pool.end();
}

main();
