import { execFileSync } from "node:child_process";
import { readFileSync } from "node:fs";
import { folderWith, url } from "./common.mjs";

const dir = folderWith({
  "1_users.sql": "-- migrate:up\nCREATE TABLE users (id serial PRIMARY KEY, email text NOT NULL UNIQUE);\n-- migrate:down\nDROP TABLE users;\n",
  "2_index.sql": "-- migrate:up transaction:false\nCREATE INDEX CONCURRENTLY by_email ON users (lower(email));\n-- migrate:down\nDROP INDEX by_email;\n",
});
const dbmate = (command) => execFileSync("npx", ["dbmate", "-u", url, "-d", dir, "-s", dir + "/schema", command], { cwd: import.meta.dirname, encoding: "utf8" });
dbmate("up");
console.log(readFileSync(dir + "/schema", "utf8").split("\n").filter((line) => line && !/^(--|\\)/.test(line)).join("\n"));
dbmate("rollback");
console.log(dbmate("status"));
