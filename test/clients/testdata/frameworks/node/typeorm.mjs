import { show, url } from "./common.mjs";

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
process.exit();
