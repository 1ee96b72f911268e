// The quick starts of four libraries. Arguments: the library's name, and a URL.
import { execFileSync } from "node:child_process";
import { fileURLToPath } from "node:url";

const [name, url] = process.argv.slice(2);
const show = (value) => console.log(JSON.stringify(value));

async function knex() {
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
}

async function sequelize() {
  const { Sequelize, DataTypes } = await import("sequelize");
  const db = new Sequelize(url, { logging: false });
  const User = db.define("User", { name: { type: DataTypes.STRING, unique: true }, kind: DataTypes.ENUM("rider", "driver") });
  const Post = db.define("Post", { title: DataTypes.TEXT });
  User.hasMany(Post);
  await db.sync({ force: true });
  await db.sync({ alter: true });
  await (await User.create({ name: "ada" })).createPost({ title: "Notes" });
  await User.findOrCreate({ where: { name: "bo" } });
  await User.upsert({ name: "ada", kind: "driver" });
  show((await User.findAll({ include: Post, order: ["id"] })).map((u) => [u.name, u.kind, u.Posts.length]));
}

async function typeorm() {
  const { DataSource, EntitySchema } = await import("typeorm");
  const entities = [
    { name: "User", columns: { id: { type: "int", primary: true, generated: true }, kind: { type: "enum", enum: ["rider", "driver"], default: "rider" } } },
    { name: "Post", columns: { id: { type: "uuid", primary: true, generated: "uuid" } }, relations: { user: { type: "many-to-one", target: "User" } } },
  ].map((options) => new EntitySchema(options));
  const db = await new DataSource({ type: "postgres", url, entities, synchronize: true }).initialize();
  await db.getRepository("Post").save({ user: await db.getRepository("User").save({}) });
  show((await db.getRepository("Post").find({ relations: { user: true }, take: 5 }))[0].user);
  show((await db.driver.createSchemaBuilder().log()).upQueries);
  await db.dropDatabase();
}

async function drizzle() {
  const cwd = fileURLToPath(new URL(".", import.meta.url));
  const push = () => execFileSync("npx", ["drizzle-kit", "push", "--dialect", "postgresql", "--schema", "schema.mjs", "--url", url], { cwd });
  show([push().includes("Changes applied"), push().includes("No changes detected")]);
  const schema = await import("./schema.mjs");
  const db = (await import("drizzle-orm/node-postgres")).drizzle(url, { schema });
  await db.insert(schema.users).values({ email: "a@b", kind: "rider" });
  await db.insert(schema.posts).values({ author: 1 });
  show(await db.query.users.findMany({ with: { posts: true } }));
}

await { knex, sequelize, typeorm, drizzle }[name]();
process.exit();
