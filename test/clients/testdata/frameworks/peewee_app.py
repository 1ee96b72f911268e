"""peewee's quick start. The argument is the URL of an empty database."""
import sys

from peewee import CharField, DateField, ForeignKeyField, JOIN, Model, PostgresqlDatabase, fn
from playhouse.migrate import PostgresqlMigrator, migrate
from playhouse.reflection import generate_models

db = PostgresqlDatabase(sys.argv[1].replace("postgres://", "postgresql://"))


class Person(Model):
    name = CharField(unique=True)


class Pet(Model):
    owner = ForeignKeyField(Person, backref="pets")


db.bind([Person, Pet])
db.create_tables([Person, Pet])
with db.atomic():
    Pet.create(owner=Person.get_or_create(name="ada")[0])
    Person.create(name="bo")
migrate(PostgresqlMigrator(db).add_column("pet", "born", DateField(default="1843-01-01")))
print(list(Person.select(Person.name, fn.count(Pet.id)).join(Pet, JOIN.LEFT_OUTER).group_by(Person).order_by(Person.name).tuples()))
print({name: sorted(model._meta.fields) for name, model in sorted(generate_models(db).items())})
