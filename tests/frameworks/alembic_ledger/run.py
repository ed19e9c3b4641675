"""Migrates a ledger up, down and up, checks that autogenerate finds no difference, and uses the ledger."""

from decimal import Decimal

import sqlalchemy as sa
from alembic import command
from alembic.autogenerate import compare_metadata
from alembic.config import Config
from alembic.migration import MigrationContext
from sqlalchemy import orm

Base = orm.declarative_base()


class Account(Base):
    __tablename__ = "accounts"
    id = sa.Column(sa.Integer, primary_key=True)
    name = sa.Column(sa.String(40), nullable=False, unique=True)
    entries = orm.relationship("Entry")


class Entry(Base):
    __tablename__ = "entries"
    id = sa.Column(sa.BigInteger, primary_key=True)
    account_id = sa.Column(sa.ForeignKey("accounts.id"), index=True)
    amount = sa.Column(sa.Numeric(12, 2), nullable=False)
    state = sa.Column(sa.Enum("open", "paid", name="entry_state"), server_default="open")


engine = sa.create_engine("postgresql+psycopg2://")
config = Config()
config.set_main_option("script_location", ".")
for migrate, revision in (command.upgrade, "head"), (command.downgrade, "base"), (command.upgrade, "head"):
    with engine.begin() as connection:
        config.attributes.update(connection=connection, metadata=Base.metadata)
        migrate(config, revision)
with engine.connect() as connection:
    context = MigrationContext.configure(connection, opts={"compare_type": True})
    print(compare_metadata(context, Base.metadata))

with orm.Session(engine) as session, session.begin():
    session.add(Account(name="cash", entries=[Entry(amount=Decimal("-12.50"))]))
    session.add(Account(name="rent", entries=[Entry(amount=Decimal("12.50")), Entry(amount=Decimal("0.10"))]))
with orm.Session(engine) as session, session.begin():
    session.query(Entry).filter(Entry.amount < 0).with_for_update().one().state = "paid"
    print(session.query(Account.name, Entry.state, sa.func.sum(Entry.amount)).join(Entry)
          .group_by(Account.name, Entry.state).order_by(Account.name).all())
