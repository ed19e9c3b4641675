// Migrates a ledger up, down and up, uses it, and prints what introspection finds.
const { Pool } = require('pg');

async function main() {
  const { Kysely, Migrator, PostgresDialect, sql } = await import('kysely');
  const { jsonArrayFrom } = await import('kysely/helpers/postgres');
  const database = new Kysely({ dialect: new PostgresDialect({ pool: new Pool() }) });
  const createLedger = {
    async up({ schema }) {
      await schema.createTable('accounts').addColumn('id', 'serial', (column) => column.primaryKey())
        .addColumn('name', 'text', (column) => column.notNull().unique()).execute();
      await schema.createTable('entries').addColumn('amount', 'numeric(12, 2)')
        .addColumn('account_id', 'integer', (column) => column.references('accounts.id'))
        .addColumn('created_at', 'timestamptz', (column) => column.defaultTo(sql`now()`)).execute();
    },
    async down({ schema }) {
      for (const table of ['entries', 'accounts']) await schema.dropTable(table).execute();
    },
  };
  const migrator = new Migrator({ db: database, provider: { getMigrations: async () => ({ createLedger }) } });
  for (const step of ['migrateToLatest', 'migrateDown', 'migrateToLatest']) {
    const { error } = await migrator[step]();
    if (error) throw error;
  }
  await database.transaction().execute(async (transaction) => {
    const { id } = await transaction.insertInto('accounts').values({ name: 'rent' }).returning('id').executeTakeFirst();
    await transaction.insertInto('entries').values([12.5, 0.1].map((amount) => ({ account_id: id, amount }))).execute();
  });
  console.log(JSON.stringify(await database.selectFrom('accounts').select(({ selectFrom }) => ['name', jsonArrayFrom(
    selectFrom('entries').select('amount').whereRef('account_id', '=', 'accounts.id').orderBy('amount')).as('entries'),
  ]).execute()));
  console.log(JSON.stringify(await database.introspection.getTables()));
  await database.destroy();
}

main();
