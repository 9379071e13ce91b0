
// Draws what a search covered.

function make(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

/** A curve that has been flat for long says that more time would show little that is new. */
function drawSigns(svg, { coverage, seconds }, counted) {
  const [left, right, top, bottom] = [36, 430, 10, 150];
  const most = Math.max(1, ...coverage.signs.map((point) => point[counted]));
  const x = (at) => left + (at / Math.max(seconds, 1e-3)) * (right - left);
  const add = (tag, attributes, textContent) => {
    const element = Object.assign(document.createElementNS(svg.namespaceURI, tag), { textContent });
    Object.entries(attributes).forEach(([name, value]) => element.setAttribute(name, value));
    svg.append(element);
  };
  const steps = coverage.signs.map((point) => `H${x(point.seconds)}V${bottom - (point[counted] / most) * (bottom - top)}`);
  add("path", { d: `M${left} ${top}V${bottom}H${right}` });
  add("path", { class: "rise", d: `M${left} ${bottom}${steps.join("")}H${right}` });
  add("text", { x: left - 5, y: top + 4, "text-anchor": "end" }, most);
  add("text", { x: left - 5, y: bottom + 4, "text-anchor": "end" }, 0);
  add("text", { x: x(seconds / 2), y: bottom + 16, "text-anchor": "middle" }, duration(seconds * 5e8));
  add("text", { x: right, y: bottom + 16, "text-anchor": "end" }, duration(seconds * 1e9));
}

function drawHits(table, faults) {
  const actions = Object.keys(faults);
  const members = [...new Set(actions.flatMap((action) => Object.keys(faults[action])))];
  members.sort((one, other) => one.localeCompare(other, "en", { numeric: true }));
  const cell = (counts, member) => {
    const count = Object.hasOwn(counts, member) ? counts[member] : "";
    return make("td", { className: count === 0 ? "bad" : "" }, count.toLocaleString("en"));
  };
  table.append(
    make("tr", {}, ...["", ...actions].map((action) => make("th", {}, action))),
    ...members.map((member) => make("tr", {}, make("th", {}, member), ...actions.map((action) => cell(faults[action], member)))),
  );
}

/** Each row is a label, an amount, and whether any of it is bad news. */
function drawShares(table, rows) {
  const total = rows.reduce((sum, [, amount]) => sum + amount, 0);
  for (const [label, amount, isBad] of rows.filter(([, amount]) => amount > 0)) {
    const bar = make("i", { style: `width: ${(100 * amount) / total}%` });
    const cells = [amount.toLocaleString("en", { maximumFractionDigits: 1 }), bar].map((part) => make("td", {}, part));
    table.append(make("tr", { className: isBad ? "bad" : "" }, make("th", {}, label), ...cells));
  }
}

function drawAssertions(table, assertions) {
  const columns = ["held", "broke", "never_true", "unreached"];
  table.append(make("tr", {}, ...["", ...columns].map((column) => make("th", {}, column.replace("_", " ")))));
  for (const row of assertions) {
    const cells = columns.map((column) => make("td", {}, row[column].toLocaleString("en")));
    table.append(make("tr", { className: row.broke > 0 ? "bad" : "" }, make("th", {}, row.message), ...cells));
  }
}

if (search) {
  const { outcomes, coverage } = search, time = coverage.core_seconds;
  const [branches, cores] = document.querySelectorAll("#shares table");
  const isBad = (outcome) => (outcome === "muted" ? search.outcomes.muted > search.muted_passes : !["passed", "untried", "dropped"].includes(outcome));
  document.querySelector(".coverage").hidden = false;
  drawSigns(document.querySelector("#signs svg"), search, "signs");
  if (coverage.modules.length > 0) {
    document.querySelector("#edges").hidden = false;
    drawSigns(document.querySelector("#edges svg"), search, "edges");
  }
  if (search.assertions.length > 0) {
    document.querySelector("#assertions").hidden = false;
    drawAssertions(document.querySelector("#assertions table"), search.assertions);
  }
  drawHits(document.querySelector("#hits table"), coverage.faults);
  const counts = Object.entries(outcomes).sort((one, other) => other[1] - one[1]);
  drawShares(branches, counts.map(([outcome, count]) => [outcome.replace("_", " "), count, isBad(outcome)]));
  drawShares(cores, [
    ["boots and prefixes", time.prefixes],
    ["branches", time.branches],
    ["with no verdict", time.no_verdict, true],
    ["shrinking", time.shrinking],
  ]);
}
