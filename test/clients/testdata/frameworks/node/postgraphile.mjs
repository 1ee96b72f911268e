import { createServer } from "node:http";
import pg from "pg";
import { postgraphile } from "postgraphile";
import { show, url } from "./common.mjs";

const pool = new pg.Pool({ connectionString: url });
await pool.query(`CREATE TYPE kind AS ENUM ('rider', 'driver');
  CREATE TABLE users (id serial PRIMARY KEY, name text NOT NULL, kind kind);
  CREATE TABLE posts (id serial PRIMARY KEY, author int NOT NULL REFERENCES users, title text)`);
const server = createServer(postgraphile(pool, "public", { disableQueryLog: true, pgSettings: { "app.user": "ada" } })).listen(0, "127.0.0.1");
await new Promise((listening) => server.on("listening", listening));
for (const query of [
  `mutation { createUser(input: {user: {name: "ada", kind: RIDER}}) { user { id kind } } }`,
  `mutation { createPost(input: {post: {author: 1, title: "Notes"}}) { post { userByAuthor { name } } } }`,
  `mutation { updatePostById(input: {id: 1, postPatch: {title: "More notes"}}) { post { title } } }`,
  `{ allUsers(first: 5, orderBy: NAME_ASC) { totalCount pageInfo { hasNextPage } nodes { name postsByAuthor { nodes { title } } } } }`,
]) {
  const request = { method: "POST", headers: { "content-type": "application/json" }, body: JSON.stringify({ query }) };
  show(await (await fetch(`http://127.0.0.1:${server.address().port}/graphql`, request)).json());
}
process.exit();
