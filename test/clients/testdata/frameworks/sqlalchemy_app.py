"""SQLAlchemy's quick start, then reflection, and Alembic's comparison and operations. Arguments: a URL."""
import enum, sys

import sqlalchemy as sa
from alembic.autogenerate import compare_metadata
from alembic.migration import MigrationContext
from alembic.operations import Operations
from sqlalchemy import orm
from sqlalchemy.dialects import postgresql

Base, Kind = orm.declarative_base(), enum.Enum("Kind", "rider driver")


class User(Base):
    __tablename__ = "users"
    id = sa.Column(sa.Integer, primary_key=True)
    name = sa.Column(sa.String(30), unique=True, comment="as written")
    kind = sa.Column(sa.Enum(Kind))
    joined = sa.Column(sa.DateTime(timezone=True), server_default=sa.func.now())
    addresses = orm.relationship("Address", cascade="all, delete-orphan")


class Address(Base):
    __tablename__ = "addresses"
    id = sa.Column(sa.BigInteger, sa.Identity(), primary_key=True)
    email = sa.Column(sa.Text, index=True)
    size = sa.Column(sa.Integer, sa.Computed("length(email)"))
    user_id = sa.Column(sa.ForeignKey("users.id", ondelete="CASCADE"))


engine = sa.create_engine(sys.argv[1].replace("postgres://", "postgresql://"))
Base.metadata.create_all(engine)
with orm.Session(engine) as session:
    session.add_all([User(name="ada", kind=Kind.rider, addresses=[Address(email="a@b")]), User(name="bo")])
    session.commit()
    for user in session.query(User).options(orm.joinedload(User.addresses)).order_by(User.id):
        print(user.id, user.kind, [(a.id, a.size) for a in user.addresses])
    session.execute(postgresql.insert(User).values(name="bo").on_conflict_do_update(index_elements=["name"], set_={"kind": Kind.driver}))
    session.delete(session.get(User, 1))
    session.commit()
    print(session.execute(sa.select(User.name, User.kind).execution_options(stream_results=True)).all())

inspector = sa.inspect(engine)
print(inspector.get_foreign_keys("addresses"), inspector.get_enums(), sorted(inspector.get_sequence_names()), sep="\n")
with engine.begin() as connection:
    context = MigrationContext.configure(connection, opts={"compare_type": True, "compare_server_default": True})
    print("differences:", compare_metadata(context, Base.metadata))
    op = Operations(context)
    op.add_column("users", sa.Column("age", sa.Integer))
    op.alter_column("users", "age", type_=sa.String(5), postgresql_using="age::text")
    op.drop_column("users", "age")
Base.metadata.drop_all(engine)
