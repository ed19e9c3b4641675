import sqlalchemy as sa
from alembic import op

revision, down_revision = "1", None


def upgrade():
    op.create_table("accounts", sa.Column("id", sa.Integer, primary_key=True),
                    sa.Column("name", sa.String(20)))
    op.create_table("entries", sa.Column("id", sa.BigInteger, primary_key=True),
                    sa.Column("account_id", sa.Integer), sa.Column("amount", sa.Integer, nullable=False),
                    sa.Column("state", sa.Enum("open", "paid", name="entry_state"), server_default="open"))


def downgrade():
    op.drop_table("entries")
    op.drop_table("accounts")
    sa.Enum(name="entry_state").drop(op.get_bind())
