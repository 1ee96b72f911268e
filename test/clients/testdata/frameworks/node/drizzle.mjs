import { execFileSync } from "node:child_process";
import { fileURLToPath } from "node:url";
import { show, url } from "./common.mjs";

const cwd = fileURLToPath(new URL(".", import.meta.url));
const push = () => execFileSync("npx", ["drizzle-kit", "push", "--dialect", "postgresql", "--schema", "schema.mjs", "--url", url], { cwd });
show([push().includes("Changes applied"), push().includes("No changes detected")]);
const schema = await import("./schema.mjs");
const db = (await import("drizzle-orm/node-postgres")).drizzle(url, { schema });
await db.insert(schema.users).values({ email: "a@b", kind: "rider" });
await db.insert(schema.posts).values({ author: 1 });
show(await db.query.users.findMany({ with: { posts: true } }));
process.exit();
