import { Kysely, Migrator, PostgresDialect } from "kysely";
import { jsonArrayFrom } from "kysely/helpers/postgres";
import pg from "pg";
import { show, url } from "./common.mjs";

const db = new Kysely({ dialect: new PostgresDialect({ pool: new pg.Pool({ connectionString: url }) }) });
const table = (db, name) => db.schema.createTable(name).addColumn("id", "serial", (c) => c.primaryKey()).addColumn("name", "text");
const migrations = {
  1: { up: (db) => table(db, "person").execute() },
  2: { up: (db) => table(db, "pet").addColumn("owner", "integer", (c) => c.references("person.id")).execute() },
};
const { error, results } = await new Migrator({ db, provider: { getMigrations: async () => migrations } }).migrateToLatest();
show([error?.message, results]);
const { id } = await db.insertInto("person").values({ name: "ada" }).returning("id").executeTakeFirst();
await db.insertInto("pet").values({ name: "puff", owner: id }).execute();
show(await db.selectFrom("person").select((q) => ["name", jsonArrayFrom(q.selectFrom("pet").select("name").whereRef("owner", "=", "person.id")).as("pets")]).execute());
show((await db.introspection.getTables()).map((t) => [t.name, t.columns.map((c) => [c.name, c.dataType, c.isAutoIncrementing])]));
process.exit();
