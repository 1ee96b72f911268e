// Tops up a card and charges a fare, each exactly once. Usage: node fare.mjs REQUEST CARD URL...
import { randomUUID } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";
import pg from "pg";

const [gate, clearingAccount, amount] = [1, 3001, 500n];
const [request, card, ...urls] = process.argv.slice(2);
let conn;

// Repeats work until it succeeds. Its argument says that the last try may have committed.
async function retry(work) {
  let inDoubt = false;
  for (let attempt = 0; attempt < 20; attempt++) {
    try {
      if (!conn) {
        conn = new pg.Client(urls[attempt % urls.length]);
        conn.on("error", () => {}); // The query that meets a broken connection fails too.
        await conn.connect();
      }
      return await work(inDoubt);
    } catch (error) {
      // With class 08 a pooler says that its own connection has broken.
      const code = error instanceof pg.DatabaseError && !error.code.startsWith("08") ? error.code : "broken";
      if (code === "40001") {
        // A conflict. Try again at once, on this connection, which keeps its place in line.
        inDoubt = false;
        continue;
      }
      if (code === "40003" || code === "broken") inDoubt = true;
      else if (!["53000", "57P01", "57P03"].includes(code)) throw error; // These committed nothing.
      await conn.end();
      conn = undefined;
      await sleep(100 * 2 ** Math.min(attempt, 4));
    }
  }
  throw new Error("no node could finish the request");
}

const row = async (sql, ...params) => (await conn.query(sql, params)).rows[0];

// An interactive transaction. Each try has a name, by which any node can tell its fate.
function topUp() {
  let name, balance;
  return retry(async (inDoubt) => {
    if (inDoubt && name && (await row("SELECT committed FROM tidewater.outcome($1)", name)).committed) return balance;
    name = randomUUID();
    await conn.query(`BEGIN; SET LOCAL tidewater.next_name = '${name}'`); // After BEGIN, so that no pooler can part the two.
    try {
      balance = BigInt((await row("SELECT balance FROM cards WHERE id = $1", card)).balance) + amount;
      await row("UPDATE cards SET balance = $1 WHERE id = $2", balance, card);
      await row("UPDATE accounts SET balance = balance - $1 WHERE id = $2", amount, clearingAccount);
      await row("INSERT INTO entries VALUES ($1, $2, 'top_up', $3, $4, $5)", card, request, amount, clearingAccount, balance);
    } catch (error) {
      await conn.query("ROLLBACK");
      throw error;
    }
    await conn.query("COMMIT");
    return balance;
  });
}

// A one-message transaction, which never gets 40001. The function recognises a request that it has
// seen before, so after a doubt it is simply called again.
function tap() {
  return retry(async () => (await row("SELECT tap($1, $2, $3)", BigInt(request) + 1n, card, gate)).tap);
}

console.log(`after the top-up: ${await topUp()}`);
console.log(`after the fare: ${await tap()}`);
await conn.end();
