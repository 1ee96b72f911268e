import knex from "knex";
import { Model } from "objection";
import { show, url } from "./common.mjs";

const db = knex({ client: "pg", connection: url });
Model.knex(db);
class Person extends Model {
  static tableName = "people";
  static relationMappings = { children: { relation: Model.HasManyRelation, modelClass: Person, join: { from: "people.id", to: "people.parent" } } };
}
await db.schema.createTable("people", (t) => {
  t.increments();
  t.integer("parent").references("people.id");
  t.string("name");
  t.jsonb("address");
});
await Person.transaction((tx) => Person.query(tx).insertGraph({ name: "ada", address: { city: "London" }, children: [{ name: "byron" }, { name: "anne" }] }));
await Person.query().patch({ "address:city": "Ockham" }).where("name", "ada");
show(await Person.query().withGraphJoined("children").whereJsonSupersetOf("people.address", { city: "Ockham" }).orderBy("children.name"));
process.exit();
