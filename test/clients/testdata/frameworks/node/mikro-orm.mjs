import { EntitySchema, MikroORM } from "@mikro-orm/postgresql";
import { show, url } from "./common.mjs";

const id = { type: "number", primary: true };
const entities = [
  { name: "Author", properties: { id, name: { type: "string", unique: true }, kind: { enum: true, items: ["poet", "critic"] }, books: { kind: "1:m", entity: "Book", mappedBy: "author" } } },
  { name: "Book", properties: { id, title: { type: "text" }, meta: { type: "json", nullable: true }, version: { type: "number", version: true }, author: { kind: "m:1", entity: "Author" } } },
].map((options) => new EntitySchema(options));
const orm = await MikroORM.init({ clientUrl: url, entities });
await orm.schema.updateSchema();
show(await orm.schema.getUpdateSchemaSQL({ wrap: false }));
await orm.em.fork().transactional((em) => void em.create("Author", { name: "ada", kind: "poet", books: [{ title: "Notes", meta: { pages: 3 } }] }));
const em = orm.em.fork();
const book = await em.findOneOrFail("Book", { meta: { pages: 3 } }, { populate: ["author"] });
book.title = "More notes";
await em.flush();
await em.upsert("Author", { name: "ada", kind: "critic" });
show([book.version, book.author.kind]);
await orm.schema.dropSchema();
process.exit();
