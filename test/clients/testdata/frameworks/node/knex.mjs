import { show, url } from "./common.mjs";

const migration = {
  async up({ schema }) {
    await schema
      .createTable("users", (t) => {
        t.increments();
        t.enu("kind", ["rider", "driver"], { useNative: true, enumName: "kind" });
        t.timestamps(true, true);
      })
      .createTable("accounts", (t) => {
        t.integer("user_id").references("users.id").onDelete("CASCADE");
        t.float("amount");
      })
      .alterTable("accounts", (t) => t.decimal("amount").notNullable().defaultTo(0).alter());
  },
  down: ({ schema }) => schema.dropTable("accounts").dropTable("users"),
};
const migrationSource = { getMigrations: async () => ["begin"], getMigrationName: (m) => m, getMigration: async () => migration };
const db = (await import("knex")).default({ client: "pg", connection: url, migrations: { migrationSource } });
await db.migrate.latest();
const [{ id }] = await db("users").insert({ kind: "rider" }).returning("id");
await db.transaction((tx) => tx("accounts").insert({ user_id: id }));
show(await db("users").join("accounts", "id", "user_id").select("id", "kind", "amount"));
show(await db("accounts").columnInfo("amount"));
await db.migrate.rollback();
process.exit();
