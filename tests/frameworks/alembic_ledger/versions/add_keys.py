import sqlalchemy as sa
from alembic import op

revision, down_revision = "2", "1"


def upgrade():
    op.alter_column("accounts", "name", type_=sa.String(40), nullable=False)
    op.alter_column("entries", "amount", type_=sa.Numeric(12, 2), postgresql_using="amount / 100.0")
    op.create_unique_constraint("accounts_name_key", "accounts", ["name"])
    op.create_foreign_key("entries_account_id_fkey", "entries", "accounts", ["account_id"], ["id"])
    op.create_index("ix_entries_account_id", "entries", ["account_id"])


def downgrade():
    op.drop_index("ix_entries_account_id")
    op.drop_constraint("entries_account_id_fkey", "entries")
    op.drop_constraint("accounts_name_key", "accounts")
