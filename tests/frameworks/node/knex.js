// Migrates a ledger up, down and up, and uses it.
const knex = require('knex')({ client: 'pg', connection: {} });

const migrations = {
  create_tables: {
    up: ({ schema }) => schema
      .createTable('accounts', (table) => {
        table.increments();
        table.string('name').notNullable().unique();
        table.integer('balance').defaultTo(0);
        table.timestamps(true, true);
      })
      .createTable('entries', (table) => {
        table.bigIncrements();
        table.integer('account_id').references('accounts.id').onDelete('CASCADE').index();
        table.decimal('amount', 12, 2);
        table.enu('state', ['open', 'paid']).defaultTo('open');
      }),
    down: ({ schema }) => schema.dropTable('entries').dropTable('accounts'),
  },
  change_columns: {
    up: ({ schema }) => schema
      .alterTable('accounts', (table) => table.decimal('balance', 12, 2).notNullable().defaultTo(0).alter())
      .alterTable('entries', (table) => table.jsonb('details').comment('Free-form')),
    down: ({ schema }) => schema.alterTable('entries', (table) => table.dropColumn('details')),
  },
};
const migrationSource = {
  getMigrations: async () => Object.keys(migrations),
  getMigrationName: (name) => name,
  getMigration: async (name) => migrations[name],
};

async function main() {
  for (const step of ['latest', 'rollback', 'latest']) await knex.migrate[step]({ migrationSource });
  const [cash, rent] = await knex('accounts').insert([{ name: 'cash' }, { name: 'rent' }], 'id');
  for (const [{ id }, amount] of [[cash, -12.5], [rent, 12.5], [rent, 0.1]]) {
    await knex.transaction(async (transaction) => {
      await transaction('accounts').where({ id }).forUpdate().first();
      await transaction('entries').insert({ account_id: id, amount, details: { kind: 'rent' } });
      await transaction('accounts').where({ id }).increment('balance', amount);
    });
  }
  await knex('accounts').insert({ name: 'cash' }).catch((error) => console.log(error.code));
  await knex('accounts').insert({ name: 'cash' }).onConflict('name').merge({ updated_at: knex.fn.now() });
  console.log(await knex('accounts').join('entries', 'account_id', 'accounts.id').select('name', 'balance')
    .sum('amount').whereJsonSupersetOf('details', { kind: 'rent' }).groupBy('accounts.id').orderBy('name'));
  console.log(await knex('entries').columnInfo());
  await knex.destroy();
}

main();
