// Draws statements, connections and tables, as usage.go defines them.

import { bar, count, fill, get, html, ms, number, size } from "./draw.js";

// These make the node ask all others, so they are fetched seldom, and only while somebody can see them.
const pollEvery = 5000;
const timeout = 4 * pollEvery;

const fine = (n) => (n < 10 ? `${n.toFixed(n < 1 ? 2 : 1)} ms` : ms(n));
const rare = (n, kind) => number(count(n), n ? `${kind} toned` : "dim");
const rowsOr = (empty, rows) => (rows.length ? rows : html("tr", {}, html("td", { class: "dim", colspan: 4 }, empty)));
const query = (text) =>
  text ? html("td", { class: "query", title: text }, text) : html("td", { class: "query dim" }, "shown only to the user tidewater");

function note(id, text, missing = []) {
  fill(id, text, missing.length ? html("span", { class: "warn toned" }, ` · without ${missing.join(", ")}, which did not answer`) : []);
}

function drawStatements({ rows, total, missing }) {
  note("statements-note", `${rows.length} of ${count(total)}, by the time that clients have waited for them`, missing);
  fill("statements", rowsOr("No statement has run.", rows.map((s) =>
    html("tr", {}, query(s.query), html("td", { class: "dim" }, s.user),
      html("td", {}, bar(80, "tide", s.share_of_time)), number(`${Math.round(100 * s.share_of_time)}%`),
      number(count(s.calls)), number(count(s.rows)), number(fine(s.mean_executing_ms)), number(fine(s.median_ms)), number(fine(s.p99_ms)),
      rare(s.reruns, "tide"), rare(s.conflicts, "warn"), rare(s.errors, "bad")))));
}

function drawConnections({ count: all, clients, oldest }) {
  note("connections-note", `${count(all)}, of which ${count(oldest.total)} are in a transaction`, clients.missing);
  fill("clients", rowsOr("No client is connected.", clients.rows.map((c) =>
    html("tr", {}, html("td", {}, c.user), html("td", { class: "name dim" }, c.application),
      number(count(c.active)), rare(c.idle_in_transaction, "warn"), number(count(c.idle))))));
  fill("oldest", rowsOr("None is open.", oldest.rows.map((t) =>
    html("tr", {}, query(t.query), number(fine(t.age_ms), t.age_ms > 1000 ? "warn toned" : ""),
      html("td", {}, t.state === "active" && t.wait ? `waits: ${t.wait}` : t.state),
      html("td", { class: "dim" }, t.node), html("td", { class: "dim", title: t.address }, t.user), number(t.pid, "dim")))));
}

function drawTables({ rows, total, measured }) {
  const whole = (t) => t.bytes + t.index_bytes;
  note("tables-note", `one copy, estimated; the largest ${rows.length} of ${measured < total ? `the first ${count(measured)} of ` : ""}${count(total)}`);
  fill("tables", rowsOr("There is no table.", rows.map((t) =>
    html("tr", {}, html("td", { class: "name" }, t.database === "tidewater" ? [] : html("span", { class: "dim" }, `${t.database} `), t.name),
      number(count(t.rows)), html("td", {}, bar(70, "tide", whole(t) / whole(rows[0]))), number(size(t.bytes)), number(size(t.index_bytes))))));
}

async function poll(page, draw) {
  const panel = document.getElementById(`${page}-panel`);
  try {
    if (!document.hidden) {
      draw(await get(page, timeout));
      panel.classList.remove("stale");
    }
  } catch (error) {
    fill(`${page}-note`, html("span", { class: "warn toned" }, `not up to date: ${error.message.trim()}`));
    panel.classList.add("stale");
  }
  setTimeout(poll, pollEvery, page, draw);
}

poll("statements", drawStatements);
poll("connections", drawConnections);
poll("tables", drawTables);
