// Draws a status report, as package status defines it. Text from the node only ever becomes text nodes.

const pollEvery = 1000;
const leastSpan = 30_000; // of a chart, in milliseconds
const badLoss = 2; // percent

const tones = {
  healthy: "good", degraded: "warn", unavailable: "bad",
  up: "good", relayed: "warn", down: "bad", unknown: "unknown",
  serving: "good", drained: "unknown", unreachable: "bad", "cut off": "bad", fenced: "bad", stuck: "bad", blocked: "bad",
};
const tone = (state) => tones[state] ?? "warn";
const count = (n) => n.toLocaleString("en");
const ms = (n) => (n >= 10_000 ? `${Math.round(n / 1000)} s` : `${Math.round(n)} ms`);
const fill = (id, ...children) => document.getElementById(id).replaceChildren(...children.flat());

function maker(namespace) {
  return (tag, attributes, ...children) => {
    const element = document.createElementNS(namespace, tag);
    for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
    element.append(...children.flat());
    return element;
  };
}
const html = maker("http://www.w3.org/1999/xhtml");
const svg = maker("http://www.w3.org/2000/svg");

// A node that listens on all of its addresses is linked by the host that its peers dial.
function consoleLink(node) {
  const host = node.peer.replace(/:\d+$/, "");
  return html("a", { href: `//${node.http.replace(/^(0\.0\.0\.0|\[::\])?:/, `${host}:`)}/` }, node.name);
}

function drawVerdict(report) {
  document.title = `Tidewater: ${report.health}`;
  document.getElementById("verdict").className = tone(report.health);
  fill("identity", `cluster ${report.cluster} · epoch ${report.epoch} · as ${report.node} sees it`);
  const problems = [...report.problems, ...(report.notes ?? [])].map((problem) => html("li", {}, problem));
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

// chart draws lines of [time, value] points, with a gap where a value is missing.
function chart(top, lines) {
  const y = (value) => 100 - (100 * Math.min(value, top)) / top;
  const paths = lines.flatMap(({ points, kind, area }) => {
    const last = points.at(-1)?.[0], span = Math.max(leastSpan, last - points[0]?.[0]), runs = [[]];
    for (const [time, value] of points) {
      if (value === undefined) runs.push([]);
      else runs.at(-1).push([100 - (100 * (last - time)) / span, y(value)]);
    }
    return runs.filter((run) => run.length).flatMap((run) => {
      const d = `M${run.join("L")}`;
      const shade = svg("path", { class: `${kind} area`, d: `${d}V100H${run[0][0]}z` });
      return [area ? shade : [], svg("path", { class: kind, d })].flat();
    });
  });
  return svg("svg", { viewBox: "0 0 100 100", preserveAspectRatio: "none" }, svg("path", { class: "axis", d: "M0 100H100" }), paths);
}

function drawTraffic(report, samples) {
  const series = (site, value) => samples.map((s) => [Date.parse(s.time), s.sites[site.name] && value(s.sites[site.name])]);
  const highest = (value) => Math.max(1, ...samples.flatMap((s) => Object.values(s.sites).map(value)));
  // All sites share their scales. That of the waits stays close to the floors, whatever a fail-over does.
  const rateTop = 1.1 * highest((t) => t.commits_per_second);
  const waitTop = Math.max(20, 2 * highest((t) => t.floor_ms));
  const label = (kind, text) => html("span", { class: `${kind} toned` }, text);
  fill("traffic", report.sites.map((site) => {
    const known = (wait) => (wait ? ms(wait) : "–");
    return html("div", { class: "traffic" },
      html("div", {}, site.name, html("b", {}, site.nodes_up ? count(site.commits_per_second) : "–"), html("small", {}, "commits a second")),
      html("div", {},
        html("p", {}, label("unknown", site.nodes_up ? `${count(site.connections)} connection${site.connections === 1 ? "" : "s"}` : "out of reach"),
          site.refused_per_second ? label("bad", `${count(site.refused_per_second)} refused a second`) : []),
        chart(rateTop, [{ kind: "tide", area: true, points: series(site, (t) => t.commits_per_second) }])),
      html("div", {},
        html("p", {}, label("good", `floor ${known(site.floor_ms)}`), label("tide", `median ${known(site.wait_median_ms)}`), label("tail", `p99 ${known(site.wait_p99_ms)}`)),
        chart(waitTop, [
          { kind: "good floor", points: series(site, (t) => t.floor_ms || undefined) },
          { kind: "tail", points: series(site, (t) => t.wait_p99_ms || undefined) },
          { kind: "tide", points: series(site, (t) => t.wait_median_ms || undefined) },
        ])));
  }));
}

const gauge = (width, kind, ...marks) =>
  svg("svg", { class: `gauge ${kind}`, width }, svg("rect", { class: "track", y: 3, width, height: 8, rx: 4 }), marks.flat());
const bar = (width, kind, share) =>
  gauge(width, kind, svg("rect", { class: "value", y: 3, width: width * Math.min(share, 1), height: 8, rx: 4 }));

function clockGauge(node, bound) {
  const x = (offset) => 75 + 50 * Math.max(-1.4, Math.min(1.4, offset / bound));
  const mark = (kind, offset) => svg("rect", { class: kind, x: x(offset) - 0.5, width: 1, height: 14 });
  return gauge(150, Math.abs(node.clock_offset_ms) > bound ? "bad" : "good", mark("limit", -bound), mark("tick", 0), mark("limit", bound),
    svg("circle", { class: "value", cx: x(node.clock_offset_ms), cy: 7, r: 5 }));
}

function drawNodes(report) {
  const slowLag = 500;
  const number = (text) => html("td", { class: "number" }, text);
  fill("clock-heading", `clock offset, against ±${ms(report.clock_bound_ms)}`);
  fill("nodes", report.nodes.map((node, i) => {
    const copying = node.up && node.buckets_on_disk < node.buckets_assigned;
    const figures = !node.up ? html("td", { colspan: 4 }) : [
      html("td", {}, clockGauge(node, report.clock_bound_ms)),
      number((node.clock_offset_ms < -0.5 ? "−" : "+") + ms(Math.abs(node.clock_offset_ms))),
      html("td", {}, bar(100, node.frontier_lag_ms > slowLag ? "bad" : "tide", node.frontier_lag_ms / slowLag)),
      number(ms(node.frontier_lag_ms)),
    ];
    return html("tr", { class: node.site === report.nodes[i - 1]?.site ? "" : "first" },
      html("td", {}, consoleLink(node)),
      html("td", { class: `${tone(node.state)} toned` }, node.state),
      html("td", { class: node.roles.includes("adjudicator") ? "" : "dim" }, node.roles.join(", ")),
      html("td", { class: "number", title: node.stores }, `${copying ? `${node.buckets_on_disk} of ` : ""}${node.buckets_assigned}`),
      figures);
  }));
}

function drawRanges({ ranges }) {
  const name = (range, buckets) => html("td", {}, html("span", { class: "dim" }, `${range.adjudicator} `), buckets);
  fill("ranges", ranges.flatMap((range) => !range.threads?.length ? html("tr", {}, name(range, range.buckets)) : range.threads.map((thread) =>
    html("tr", {},
      name(range, thread.buckets),
      html("td", {}, bar(110, "good", thread.busy_percent / 100)),
      html("td", { class: "number" }, count(thread.transactions_per_second))))));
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

async function get(path) {
  // The page's own address may hold a password, and fetch refuses one that does.
  const response = await fetch(new URL(path, location.origin + location.pathname), { signal: AbortSignal.timeout(3 * pollEvery) });
  if (!response.ok) throw new Error(await response.text());
  return response.json();
}

// The last report stays on the page when its node falls silent, and names the others to turn to.
let last;

async function poll() {
  const silence = document.getElementById("silence");
  try {
    const [report, samples] = await Promise.all([get("status"), get("traffic")]);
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
