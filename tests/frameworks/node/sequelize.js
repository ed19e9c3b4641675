// Creates a ledger, synchronizes it again, and uses it.
const { DataTypes, Sequelize } = require('sequelize');

const { PGDATABASE, PGUSER, PGPASSWORD, PGHOST, PGPORT } = process.env;
const sequelize = new Sequelize(PGDATABASE, PGUSER, PGPASSWORD,
  { dialect: 'postgres', host: PGHOST, port: PGPORT, logging: false });
const Account = sequelize.define('account', {
  name: { type: DataTypes.STRING, unique: true },
  balance: { type: DataTypes.DECIMAL(12, 2), defaultValue: 0 },
});
const Entry = sequelize.define('entry', {
  amount: DataTypes.DECIMAL(12, 2),
  details: DataTypes.JSONB,
  state: { type: DataTypes.ENUM('open', 'paid'), defaultValue: 'open' },
}, { indexes: [{ fields: ['amount'] }] });
Account.hasMany(Entry);

async function main() {
  for (const options of [{ force: true }, { force: true }, { alter: true }]) await sequelize.sync(options);
  const [cash, rent] = await Account.bulkCreate([{ name: 'cash' }, { name: 'rent' }]);
  for (const [account, amount] of [[cash, -12.5], [rent, 12.5], [rent, 0.1]]) {
    await sequelize.transaction(async (transaction) => {
      await account.reload({ transaction, lock: true });
      await account.createEntry({ amount, details: { kind: 'rent' } }, { transaction });
      await account.increment({ balance: amount }, { transaction });
    });
  }
  await Account.create({ name: 'cash' }).catch((error) => console.log(error.name));
  await Account.upsert({ name: 'tax' });
  console.log((await Account.findCreateFind({ where: { name: 'fees' } }))[1]);
  const accounts = await Account.findAll(
    { include: { model: Entry, where: { 'details.kind': 'rent' } }, order: ['name'], limit: 5 });
  console.log(accounts.map(({ name, balance, entries }) => [name, balance, entries.length]));
  await sequelize.close();
}

main();
