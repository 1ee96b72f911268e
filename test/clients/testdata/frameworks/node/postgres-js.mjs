import postgres from "postgres";
import { show, url } from "./common.mjs";

const sql = postgres(url);
await sql`CREATE TABLE users (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, name text, tags text[])`;
const heard = new Promise((resolve) => sql.listen("news", resolve, () => sql.notify("news", "hello")));
await sql.begin((tx) => tx`INSERT INTO users ${tx([{ name: "ada", tags: ["a", "b"] }, { name: "bo", tags: [] }])}`);
for await (const rows of sql`SELECT * FROM users WHERE name IN ${sql(["ada", "bo"])} ORDER BY id`.cursor(1)) show(rows);
show(await heard);
process.exit();
