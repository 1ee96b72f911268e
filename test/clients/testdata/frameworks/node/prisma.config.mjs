import { PrismaPg } from "@prisma/adapter-pg";
import pg from "pg";

// Prisma's native schema engine is not on npm, so this has the command use the one in WebAssembly. Its adapter
// cannot read the catalogs' types "char" and name, on PostgreSQL either, unless it is told that they are text.
const asText = { 18: 25, 19: 25, 1002: 1009, 1003: 1009 };
const { query } = pg.Client.prototype;
pg.Client.prototype.query = function (...args) {
  const relabel = (result) => {
    for (const field of result?.fields ?? []) field.dataTypeID = asText[field.dataTypeID] ?? field.dataTypeID;
    return result;
  };
  const callback = args.at(-1);
  if (typeof callback !== "function") return query.apply(this, args).then(relabel);
  return query.call(this, ...args.slice(0, -1), (error, result) => callback(error, relabel(result)));
};

// That engine also leaves a timer of a minute behind, for which the command would wait before it ends.
const { setTimeout } = globalThis;
globalThis.setTimeout = (run, delay, ...args) => (delay >= 60000 ? setTimeout(run, delay, ...args).unref() : setTimeout(run, delay, ...args));

export default { experimental: { adapter: true }, engine: "js", adapter: async () => new PrismaPg({ connectionString: process.env.DATABASE_URL, allowExitOnIdle: true }) };
