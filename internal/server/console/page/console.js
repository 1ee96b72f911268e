// Draws a status report, as package status defines it.

import { bar, chart, count, fill, gauge, get, html, ms, number, size, svg } from "./draw.js";

const pollEvery = 1000;
const spans = [30, 60, 90, 120]; // of a chart, in seconds
const badLoss = 2; // percent

const tones = {
  healthy: "good", degraded: "warn", unavailable: "bad",
  up: "good", relayed: "warn", down: "bad", unknown: "unknown",
  serving: "good", drained: "unknown", unreachable: "bad", "cut off": "bad", fenced: "bad", stuck: "bad", blocked: "bad",
};
const tone = (state) => tones[state] ?? "warn";

// A node that listens on all of its addresses is linked by the host that its peers dial.
function consoleLink(node) {
  const host = node.peer.replace(/:\d+$/, "");
  return html("a", { href: `//${node.http.replace(/^(0\.0\.0\.0|\[::\])?:/, `${host}:`)}/` }, node.name);
}

function drawVerdict(report) {
  document.title = `Tidewater: ${report.health}`;
  document.getElementById("verdict").className = tone(report.health);
  fill("identity", `cluster ${report.cluster} · epoch ${report.epoch} · as ${report.node} sees it`);
  const problems = report.problems.map((problem) => html("li", {}, problem));
  const [headline, ...rest] = report.summary.split(/(?<=\.) /);
  fill("verdict", html("strong", {}, headline), [...rest, report.survives].join(" "), problems.length ? html("ul", {}, problems) : []);
}

function drawMap(report) {
  const corners = [[96, 276], [280, 60], [464, 276]];
  const place = (name) => corners[report.sites.findIndex((site) => site.name === name)];
  const links = report.links.map((link) => {
    const [[x1, y1], [x2, y2]] = link.sites.map(place);
    const [x, y] = [(x1 + x2) / 2, (y1 + y2) / 2];
    return svg("g", { class: `${tone(link.state)} ${link.state === "up" ? "" : "broken"}` },
      svg("line", { x1, y1, x2, y2 }),
      svg("rect", { x: x - 36, y: y - 13, width: 72, height: 26, rx: 13 }),
      svg("text", { x, y }, link.state === "up" ? ms(link.rtt_ms) : link.state));
  });
  const sites = report.sites.map((site) => {
    const [x, y] = place(site.name);
    const nodes = report.nodes.filter((node) => node.site === site.name);
    const adjudicates = (node) => node.roles.includes("adjudicator");
    const step = Math.min(30, 160 / nodes.length), r = Math.min(8, step * 0.35);
    const members = nodes.map((node, i) => {
      const cx = x + (i - (nodes.length - 1) / 2) * step, d = r * 1.45;
      const title = svg("title", {}, `${node.name}: ${node.state}`), kind = `member ${tone(node.state)}`;
      return adjudicates(node)
        ? svg("path", { class: kind, d: `M${cx - d} ${y}l${d} ${-d}l${d} ${d}l${-d} ${d}z` }, title)
        : svg("circle", { class: kind, cx, cy: y, r }, title);
    });
    const owners = nodes.filter(adjudicates);
    let note = `${site.nodes_up} of ${site.nodes} nodes up`;
    if (site.nodes_up === 0) note = "out of reach";
    else if (owners.length) note = owners.length === 1 ? `${owners[0].name} adjudicates` : `${owners.length} nodes adjudicate`;
    return svg("g", { class: `site ${site.nodes_up ? "" : "bad"}` },
      svg("rect", { x: x - 92, y: y - 52, width: 184, height: 104, rx: 12 }),
      svg("text", { x, y: y - 30 }, site.name), members,
      svg("text", { class: "note", x, y: y + 31 }, note));
  });
  fill("map", links, sites);
}

function drawLinks(report) {
  const cell = (kind, bad, text) => html("td", { class: bad ? `${kind} warn toned` : kind }, text);
  fill("links", report.links.flatMap((link) => link.directions).map((d) =>
    html("tr", {},
      html("td", {}, `${d.from} → ${d.to}`),
      cell("number", d.loss_percent > badLoss, `${d.loss_percent.toFixed(2)}%`),
      cell("number", d.narrow, `${d.narrow ? "full at " : ""}${(d.bytes_per_second / 125_000).toFixed(1)}`),
      cell("", d.route !== "direct", d.route || "none"),
      cell("", d.carrier !== "datagrams", d.carrier))));
}

function drawTraffic(report, samples) {
  const age = (sample) => (Date.parse(samples.at(-1).time) - Date.parse(sample.time)) / 1000;
  const span = spans.find((span) => samples.length <= span) ?? spans.at(-1);
  const series = (site, value) => samples.map((s) => [age(s), s.sites[site.name] && value(s.sites[site.name])]);
  const highest = (value) => Math.max(1, ...samples.flatMap((s) => Object.values(s.sites).map(value)));
  // All sites share their scales. That of the waits keeps the floors in sight, whatever a fail-over does.
  const floor = highest((t) => t.floor_ms);
  const rates = { span, unit: "/s", highest: highest((t) => t.commits_per_second) };
  const waits = { span, unit: " ms", highest: Math.max(1.5 * floor, Math.min(highest((t) => t.wait_p99_ms), Math.max(5 * floor, 100))) };
  const label = (kind, text) => html("span", { class: `${kind} toned` }, text);
  fill("traffic", report.sites.map((site) => {
    const known = (wait) => (wait ? ms(wait) : "–");
    return html("div", { class: "traffic" },
      html("div", {}, site.name, html("b", {}, site.nodes_up ? count(site.commits_per_second) : "–"), html("small", {}, "commits a second")),
      html("div", {},
        html("p", {}, label("unknown", site.nodes_up ? `${count(site.connections)} connection${site.connections === 1 ? "" : "s"}` : "out of reach"),
          site.refused_per_second ? label("bad", `${count(site.refused_per_second)} refused a second`) : []),
        chart(rates, [{ kind: "tide", area: true, points: series(site, (t) => t.commits_per_second) }])),
      html("div", {},
        html("p", {}, label("good", `floor ${known(site.floor_ms)}`), label("tide", `median ${known(site.wait_median_ms)}`), label("tail", `p99 ${known(site.wait_p99_ms)}`)),
        chart(waits, [
          { kind: "good floor", points: series(site, (t) => t.floor_ms || undefined) },
          { kind: "tail", points: series(site, (t) => t.wait_p99_ms || undefined) },
          { kind: "tide", points: series(site, (t) => t.wait_median_ms || undefined) },
        ])));
  }));
}

function clockGauge(node, bound) {
  const x = (offset) => 45 + 30 * Math.max(-1.4, Math.min(1.4, offset / bound));
  const mark = (kind, offset) => svg("rect", { class: kind, x: x(offset) - 0.5, width: 1, height: 14 });
  return gauge(90, Math.abs(node.clock_offset_ms) > bound ? "bad" : "good", mark("limit", -bound), mark("tick", 0), mark("limit", bound),
    svg("circle", { class: "value", cx: x(node.clock_offset_ms), cy: 7, r: 5 }));
}

function drawNodes(report) {
  const slowLag = 500;
  const usage = (share, text, whole) =>
    [html("td", {}, bar(44, share > 0.85 ? "bad" : "tide", share)), html("td", { class: "amount" }, text, html("small", {}, ` ${whole}`))];
  fill("clock-heading", `clock offset, against ±${ms(report.clock_bound_ms)}`);
  fill("nodes", report.nodes.map((node, i) => {
    const copying = node.up && node.buckets_on_disk < node.buckets_assigned;
    const figures = !node.up ? html("td", { colspan: 11 }) : [
      html("td", {}, clockGauge(node, report.clock_bound_ms)),
      number((node.clock_offset_ms < -0.5 ? "−" : "+") + ms(Math.abs(node.clock_offset_ms))),
      html("td", {}, bar(44, node.frontier_lag_ms > slowLag ? "bad" : "tide", node.frontier_lag_ms / slowLag)),
      html("td", { class: "amount" }, ms(node.frontier_lag_ms)),
      ...usage(node.cores_used / node.cores, node.cores_used.toFixed(1), `of ${node.cores}`),
      ...usage(node.memory_bytes / node.machine_memory_bytes, size(node.memory_bytes), `of ${size(node.machine_memory_bytes)}`),
      ...usage(node.disk_bytes / (node.disk_bytes + node.disk_free_bytes), size(node.disk_bytes), `· ${size(node.disk_free_bytes)} free`),
      number(count(node.connections)),
    ];
    return html("tr", { class: node.site === report.nodes[i - 1]?.site ? "" : "first" },
      html("td", {}, consoleLink(node)),
      html("td", { class: `${tone(node.state)} toned` }, node.state),
      html("td", { class: node.roles.includes("adjudicator") ? "" : "dim" }, node.roles.join(", ")),
      html("td", { class: "number", title: node.stores }, `${copying ? `${node.buckets_on_disk} of ` : ""}${node.buckets_assigned}`),
      figures);
  }));
}

function drawRanges(report) {
  fill("ranges", report.ranges.map((range) =>
    html("tr", {},
      html("td", {}, range.adjudicator), number(html("span", { title: range.buckets }, range.bucket_count)),
      html("td", {}, bar(70, range.busy_percent > 80 ? "bad" : "tide", range.busy_percent / 100)),
      number(`${Math.round(range.busy_percent)}%`), number(count(range.commits_per_second)), number(`${Math.round(range.spanning_percent)}%`))));
}

function drawHotKeys({ hot_keys: keys }) {
  fill("hot", keys.length === 0 ? html("tr", {}, html("td", { class: "dim" }, "No key is contended.")) : keys.map((hot) =>
    html("tr", {},
      html("td", {}, html("span", { class: "dim" }, `${hot.table} `), hot.key),
      html("td", {}, bar(110, "warn", hot.writes_per_second / keys[0].writes_per_second)),
      html("td", { class: "number" }, count(hot.writes_per_second)))));
}

function drawEvents(report) {
  fill("events", report.events.toReversed().map((event) =>
    html("li", { class: event.kind }, html("time", {}, new Date(event.time).toISOString().slice(11, 19)), event.text)));
}

// The last report stays on the page when its node falls silent, and names the others to turn to.
let last;

async function poll() {
  const silence = document.getElementById("silence");
  try {
    const [report, samples] = await Promise.all([get("status", 3 * pollEvery), get("traffic", 3 * pollEvery)]);
    last = { report, at: Date.now() };
    for (const draw of [drawVerdict, drawMap, drawLinks, drawTraffic, drawNodes, drawRanges, drawHotKeys, drawEvents]) draw(report, samples);
    silence.hidden = true;
  } catch (error) {
    const others = last?.report.nodes.filter((node) => node.name !== last.report.node) ?? [];
    const age = last ? ` Below is what it said ${Math.round((Date.now() - last.at) / 1000)} s ago. Try another node:` : "";
    fill("silence", `This node does not answer (${error.message.trim()}).${age}`, others.map(consoleLink));
    silence.hidden = false;
  }
  setTimeout(poll, pollEvery);
}

poll();
