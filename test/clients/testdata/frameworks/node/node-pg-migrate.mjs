import { runner } from "node-pg-migrate";
import { folderWith, show, url } from "./common.mjs";

const dir = folderWith({
  "1700000000001_users.mjs": `export const up = (m) => {
    m.createType("kind", ["rider", "driver"]);
    m.createTable("users", { id: "id", kind: "kind", joined: { type: "timestamp", notNull: true, default: m.func("current_timestamp") } });
    m.createTable("posts", { id: "id", author: { type: "integer", references: "users", onDelete: "CASCADE" } });
    m.createIndex("posts", "author");
  };`,
  "1700000000002_lead.mjs": `export const up = (m) => {
    m.addColumns("posts", { lead: { type: "text", notNull: true, comment: "the first lines" } });
    m.createView("leads", {}, "SELECT lead FROM posts");
  };`,
});
for (const direction of ["up", "down"]) {
  show((await runner({ databaseUrl: url, dir, direction, count: 2, migrationsTable: "migrations", log() {} })).map((m) => m.name));
}
