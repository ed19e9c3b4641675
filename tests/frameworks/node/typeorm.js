// Migrates a ledger, checks that TypeORM then finds nothing to synchronize, and uses the ledger.
const { DataSource, EntitySchema } = require('typeorm');

const Account = new EntitySchema({
  name: 'account',
  columns: {
    id: { type: 'uuid', primary: true, generated: 'uuid' },
    name: { type: 'varchar', length: 40, unique: true },
    balance: { type: 'numeric', precision: 12, scale: 2, default: 0 },
    createdAt: { type: 'timestamptz', createDate: true },
  },
});
const Entry = new EntitySchema({
  name: 'entry',
  columns: {
    id: { type: 'int', primary: true, generated: true },
    amount: { type: 'numeric', precision: 12, scale: 2 },
    state: { type: 'enum', enum: ['open', 'paid'], default: 'open' },
    tags: { type: 'text', array: true, default: '{}' },
  },
  relations: { account: { type: 'many-to-one', target: 'account', onDelete: 'CASCADE' } },
  indices: [{ columns: ['state'] }],
});

async function main() {
  let generated;
  class CreateLedger1700000000000 {
    async up(runner) { for (const { query } of generated.upQueries) await runner.query(query); }
    async down(runner) { for (const { query } of generated.downQueries.toReversed()) await runner.query(query); }
  }
  const source = await new DataSource({
    type: 'postgres', entities: [Account, Entry], migrations: [CreateLedger1700000000000],
  }).initialize();
  generated = await source.driver.createSchemaBuilder().log();
  await source.runMigrations();
  await source.undoLastMigration();
  await source.runMigrations();
  console.log((await source.driver.createSchemaBuilder().log()).upQueries);

  const [cash, rent] = await source.manager.save(Account, [{ name: 'cash' }, { name: 'rent' }]);
  for (const [{ id }, amount] of [[cash, '-12.50'], [rent, '12.50'], [rent, '0.10']]) {
    await source.transaction(async (manager) => {
      const account = await manager.findOne(Account, { where: { id }, lock: { mode: 'pessimistic_write' } });
      const entry = await manager.save(Entry, { account, amount });
      await manager.save(Entry, { id: entry.id, state: 'paid' });
      await manager.increment(Account, { id }, 'balance', amount);
    });
  }
  await source.manager.insert(Account, { name: 'cash' }).catch((error) => console.log(error.code));
  const entries = await source.manager.find(Entry, { relations: { account: true }, order: { amount: 'ASC' }, take: 5 });
  console.log(entries.map(({ account, amount, state }) => [account.name, account.balance, amount, state]));
  await source.destroy();
}

main();
