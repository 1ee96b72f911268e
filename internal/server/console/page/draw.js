// What all panels draw with. Text from the node only ever becomes text nodes, so no client can put markup on the page.

function maker(namespace) {
  return (tag, attributes, ...children) => {
    const element = document.createElementNS(namespace, tag);
    for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
    element.append(...children.flat());
    return element;
  };
}
export const html = maker("http://www.w3.org/1999/xhtml");
export const svg = maker("http://www.w3.org/2000/svg");
export const fill = (id, ...children) => document.getElementById(id).replaceChildren(...children.flat());

export const count = (n) => n.toLocaleString("en");
export const ms = (n) => (n >= 10_000 ? `${Math.round(n / 1000)} s` : `${Math.round(n)} ms`);
export const number = (text, kind = "") => html("td", { class: `number ${kind}` }, text);

export function size(bytes) {
  const power = Math.min(4, Math.floor(Math.log2(Math.max(bytes, 1)) / 10)), n = bytes / 1024 ** power;
  return `${n.toFixed(n < 10 && power ? 1 : 0)} ${["B", "KiB", "MiB", "GiB", "TiB"][power]}`;
}

export const gauge = (width, kind, ...marks) =>
  svg("svg", { class: `gauge ${kind}`, width }, svg("rect", { class: "track", y: 3, width, height: 8, rx: 4 }), marks.flat());
export const bar = (width, kind, share) =>
  gauge(width, kind, svg("rect", { class: "value", y: 3, width: width * Math.min(share || 0, 1), height: 8, rx: 4 }));

// roundUp returns a number that reads well on an axis, as its half does.
function roundUp(n) {
  const unit = 10 ** Math.floor(Math.log10(n));
  return unit * [1, 2, 3, 4, 6, 8, 10].find((step) => step * unit >= n);
}

// chart draws lines of [age in seconds, value] points, with a gap where a value is missing. Values above the top are cut there.
export function chart({ highest, span, unit }, lines) {
  const top = roundUp(Math.max(highest, 2));
  const x = (age) => 100 - (100 * age) / span, y = (value) => 100 - (100 * Math.min(value, top)) / top;
  const paths = lines.flatMap(({ points, kind, area }) => {
    const runs = [[]];
    for (const [age, value] of points.filter(([age]) => age <= span)) {
      if (value === undefined) runs.push([]);
      else runs.at(-1).push([x(age), y(value)]);
    }
    return runs.filter((run) => run.length).flatMap((run) => {
      const d = `M${run.join("L")}`;
      const shade = svg("path", { class: `${kind} area`, d: `${d}V100H${run[0][0]}z` });
      return [area ? shade : [], svg("path", { class: kind, d })].flat();
    });
  });
  const values = [0, top / 2, top].flatMap((value) => {
    const at = `${y(value)}%`, text = value >= 1000 ? `${value / 1000}k` : `${value}`;
    return [svg("line", { x2: "100%", y1: at, y2: at }), svg("text", { class: "value", x: -6, y: at }, value === top ? text + unit : text)];
  });
  const times = [0, span / 3, (2 * span) / 3, span].flatMap((age) => {
    const at = `${x(age)}%`;
    return [svg("line", { x1: at, x2: at, y2: "100%" }), svg("text", { class: "time", x: at, y: "100%", dy: 14 }, age ? `−${age} s` : "now")];
  });
  return svg("svg", { class: "chart" }, values, times, svg("svg", { viewBox: "0 0 100 100", preserveAspectRatio: "none" }, paths));
}

export async function get(path, timeout) {
  // The page's own address may hold a password, and fetch refuses one that does.
  const response = await fetch(new URL(path, location.origin + location.pathname), { signal: AbortSignal.timeout(timeout) });
  if (!response.ok) throw new Error(await response.text());
  return response.json();
}
