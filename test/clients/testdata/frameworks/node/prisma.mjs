import { execFileSync } from "node:child_process";
import { readFileSync } from "node:fs";
import { PrismaPg } from "@prisma/adapter-pg";
import { folderWith, show, url } from "./common.mjs";

process.chdir(import.meta.dirname);
Object.assign(process.env, { DATABASE_URL: url, CHECKPOINT_DISABLE: "1" });
const cli = (...args) => execFileSync("npx", ["prisma", ...args], { encoding: "utf8", stdio: "pipe" });
const schema = readFileSync("schema.prisma", "utf8");
const older = folderWith({ "schema.prisma": schema.replace("DRIVER", "").replace("profile Json?", "").replace("VarChar(80)", "VarChar(40)") });
const push = (...args) => cli("db", "push", "--skip-generate", "--accept-data-loss", ...args).match(/(now|already) in sync/)[0];
show([push("--schema", older + "/schema.prisma"), push(), push()]);
console.log(cli("db", "pull", "--print", "--force"));
cli("generate");

const prisma = new (await import("@prisma/client")).PrismaClient({ adapter: new PrismaPg({ connectionString: url }) });
const posts = { create: { title: "Notes", tags: { connectOrCreate: { where: { name: "maths" }, create: { name: "maths" } } } } };
await prisma.user.create({ data: { email: "ada@example.com", aliases: ["countess"], profile: { born: 1815, likes: ["engines"] }, posts } });
await prisma.user.createMany({ data: [{ email: "bo@example.com" }, { email: "ada@example.com" }], skipDuplicates: true });
await prisma.$transaction(async (tx) => {
  await tx.user.upsert({ where: { email: "bo@example.com" }, create: { email: "x" }, update: { role: "DRIVER", balance: { increment: 2.5 } } });
});
const select = { email: true, role: true, balance: true, posts: { select: { title: true, tags: true } }, _count: true };
show(await prisma.user.findMany({ select, orderBy: { email: "asc" } }));
show(await prisma.user.count({ where: { email: { contains: "ADA", mode: "insensitive" }, aliases: { has: "countess" }, profile: { path: ["born"], gt: 1800 } } }));
show(await prisma.user.groupBy({ by: ["role"], _sum: { balance: true }, orderBy: { role: "asc" } }));
show(await prisma.user.create({ data: { email: "bo@example.com" } }).catch((e) => e.code));
await prisma.user.deleteMany({ where: { posts: { some: { tags: { some: { name: "maths" } } } } } });
show(await prisma.post.count());
process.exit();
