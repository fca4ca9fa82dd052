"""Creates a schema, uses the ORM and reflects schema.sql through SQLAlchemy, and prints the results."""

import pathlib
import warnings

import sqlalchemy as sa
from sqlalchemy import orm

Base = orm.declarative_base()


class Account(Base):
    __tablename__ = "account"
    id = sa.Column(sa.BigInteger, primary_key=True)
    name = sa.Column(sa.String(40), unique=True, nullable=False)
    kind = sa.Column(sa.Enum("customer", "carrier", name="account_kind"))
    entries = orm.relationship("Entry", cascade="all, delete-orphan")


class Entry(Base):
    __tablename__ = "entry"
    id = sa.Column(sa.BigInteger, primary_key=True)
    account_id = sa.Column(sa.ForeignKey("account.id"), index=True)
    amount = sa.Column(sa.Numeric(12, 2))


engine = sa.create_engine("postgresql+psycopg2://")
Base.metadata.create_all(engine)
with orm.Session(engine) as session:
    for n in range(3):
        session.add(Account(name=f"account-{n}", kind="carrier", entries=[Entry(amount=n), Entry(amount=2.5)]))
    session.commit()
    account = session.query(Account).order_by(Account.id).limit(1).with_for_update().one()
    account.name = "renamed"
    session.delete(session.get(Account, 2))
    session.commit()
    print(session.query(Account.name, sa.func.sum(Entry.amount)).join(Entry).group_by(Account.name).order_by(Account.name).all())
    eager = session.query(Account).options(orm.joinedload(Account.entries)).order_by(Account.id).limit(5)
    print([(account.name, account.kind, len(account.entries)) for account in eager])
Base.metadata.drop_all(engine)

with engine.begin() as connection:
    connection.exec_driver_sql(pathlib.Path("schema.sql").read_text())
warnings.filterwarnings("ignore", "Skipped unsupported reflection of expression-based index")
inspector = sa.inspect(engine)
print(inspector.get_schema_names(), inspector.get_view_names(), sorted(inspector.get_sequence_names()), inspector.get_enums())
for table in sorted(inspector.get_table_names()):
    print(table, inspector.get_table_comment(table), inspector.get_pk_constraint(table))
    print(*inspector.get_columns(table), sep="\n")
    print(inspector.get_foreign_keys(table), inspector.get_indexes(table), sep="\n")
    print(inspector.get_unique_constraints(table), inspector.get_check_constraints(table), sep="\n")
