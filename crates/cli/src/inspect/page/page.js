// Draws each episode's panel. Guests wrote much of the data, so it is only ever set as text.
"use strict";

const { title, summary, search, pictures } = JSON.parse(document.getElementById("data").textContent);
const wholeNs = Math.max(1, ...pictures.map((picture) => picture.record.clock_ns));
const LANE = 24, GAP = 4, LABELS = 30, AXIS = 20, RIGHT = 8, ROW = 18, LEAST_DRAG = 5;
/** The part of cluster time that all panels show. */
let view = [0, wholeNs];

const colour = (name) => getComputedStyle(document.documentElement).getPropertyValue(`--${name}`);

function duration(ns) {
  const units = [[86400e9, "d"], [3600e9, "h"], [1e9, "s"], [1e6, "ms"], [1e3, "µs"]];
  const [size, unit] = units.find(([size]) => ns >= size) ?? [1e9, "s"];
  return `${Number((ns / size).toPrecision(ns >= 1e12 ? 4 : 3))}${unit}`;
}

function fillList(list, texts) {
  list.append(...texts.filter(Boolean).map((textContent) => Object.assign(document.createElement("li"), { textContent })));
}

/** The spans in which a member was off or frozen. */
function outages(record, index) {
  const spans = [];
  let [state, since, hasPower] = ["off", 0, false];
  for (const { at_ns, kind, member, text } of record.events) {
    if (member !== index) continue;
    const verb = kind === "fault" ? text.split(" ")[0] : text.endsWith(" went off") ? "kill" : kind;
    const next = { boot: "on", exit: "off", kill: "off", crash: "off", freeze: "frozen", thaw: "on" }[verb];
    // A relaunch starts the command again only if the member has power.
    if (verb === "boot" || verb === "kill") hasPower = verb === "boot";
    const starts = verb === "boot" || (verb === "relaunch" && hasPower && state === "off");
    if (!starts && (!next || state === "off")) continue;
    spans.push([state, since, at_ns]);
    [state, since] = [starts ? "on" : next, at_ns];
  }
  return [...spans, [state, since, record.clock_ns]].filter(([state]) => state !== "on");
}

class Panel {
  constructor({ name, record, lines, notes }) {
    const section = document.querySelector("template").content.firstElementChild.cloneNode(true);
    const part = (selector) => section.querySelector(selector);
    const outcome = record.outcome ?? "unfinished";
    part(".outcome").textContent = outcome;
    part(".outcome").classList.add(outcome);
    part(".name").textContent = name;
    part(".reason").textContent = record.reason;
    part(".figures").textContent =
      `${duration(record.clock_ns)} of cluster time in ${duration(record.wall_ns)}, ` +
      `${record.warps.toLocaleString("en")} warps, ` +
      `${((100 * record.skipped_ns) / Math.max(1, record.clock_ns)).toFixed(1)}% skipped`;
    const faults = record.events.filter(({ kind }) => kind === "fault");
    fillList(part(".notes"), notes);
    fillList(part(".faults"), faults.map(({ at_ns, text }) => `${(at_ns / 1e9).toFixed(6).padStart(11)}s  ${text}`));
    part("summary").textContent = `Faults (${faults.length})`;
    part("details").open = notes.length > 0;
    part("canvas").before(...record.members.flatMap((member) => member.broken_history ?? []).map(historyFigure));
    document.querySelector("main").append(section);

    Object.assign(this, { record, lines, canvas: part("canvas"), log: part(".log") });
    this.historyLanes = lanesOfHistories(this);
    this.marks = record.events.filter(({ kind }) => kind === "fault" || kind === "fork");
    this.nameWidth = Math.max(7, ...record.members.map((member) => member.name.length));
    this.left = 14 + 7 * Math.min(this.nameWidth, 16);
    // A boot can be a thousand times busier than a heartbeat, so the busiest hundredth is cut off at the top.
    const busy = Float64Array.from(record.timeline.busy_ns.flat().filter((ns) => ns > 0)).sort();
    this.tallestNs = busy[Math.floor(busy.length * 0.99)];
    this.allRows = [
      ...record.events.filter(({ kind }) => kind !== "boot").map(({ at_ns, text }) => [at_ns, "", text, "event"]),
      ...record.members.flatMap(({ name, notices }) => notices.map(({ at_ns, text }) => [at_ns, name, text, "event"])),
      ...lines.map(([at_ns, member, text]) => [at_ns, record.members[member].name, text, "line"]),
    ].sort((one, other) => one[0] - other[0]);
    this.log.addEventListener("scroll", () => this.showRows());
    this.watchPointer();
  }

  x(ns) {
    return this.left + ((ns - view[0]) / (view[1] - view[0])) * (this.canvas.clientWidth - this.left - RIGHT);
  }

  timeAt(x) {
    const share = (x - this.left) / (this.canvas.clientWidth - this.left - RIGHT);
    return view[0] + Math.min(1, Math.max(0, share)) * (view[1] - view[0]);
  }

  /** The top of a lane: 0 is skipped time, and members and histories follow. */
  y(lane) {
    return LABELS + lane * (LANE + GAP);
  }

  draw(dragged) {
    const { canvas, record } = this;
    const bottom = this.y(record.members.length + 1 + this.historyLanes.length);
    canvas.style.height = `${bottom + AXIS}px`;
    canvas.width = canvas.clientWidth * devicePixelRatio;
    canvas.height = (bottom + AXIS) * devicePixelRatio;
    const pen = (this.pen = canvas.getContext("2d"));
    pen.scale(devicePixelRatio, devicePixelRatio);
    pen.font = "12px system-ui, sans-serif";
    pen.textBaseline = "middle";
    pen.fillStyle = colour("text");
    ["skipped", ...[...record.members, ...this.historyLanes].map(({ name }) => name)].forEach((name, lane) =>
      pen.fillText(name, 0, this.y(lane) + LANE / 2, this.left - 8),
    );
    this.drawAxis(bottom);
    pen.rect(this.left, 0, canvas.clientWidth, bottom);
    pen.clip();
    this.drawLanes();
    this.drawMarks(bottom);
    if (dragged) {
      pen.globalAlpha = 0.2;
      this.fill("busy", dragged[0], dragged[1], 0, bottom);
    }
  }

  fill(style, fromNs, toNs, top, height) {
    if (style) this.pen.fillStyle = colour(style);
    const left = Math.round(this.x(fromNs));
    this.pen.fillRect(left, top, Math.max(1, Math.round(this.x(toNs)) - left), height);
  }

  drawAxis(bottom) {
    const least = ((view[1] - view[0]) * 80) / (this.canvas.clientWidth - this.left);
    const decimal = [1, 2, 5, 10].map((factor) => factor * 10 ** Math.floor(Math.log10(least)));
    const minutes = [0.5, 1, 2, 5, 10, 30, 60].map((count) => count * 60e9);
    const step = [...(least > 20e9 ? minutes : []), ...decimal].find((step) => step >= least);
    this.pen.fillStyle = colour("faint");
    for (let tick = Math.ceil(view[0] / step); tick * step <= view[1]; tick++) {
      const label = `${Number(((tick * step) / 1e9).toFixed(9))}s`;
      const x = this.x(tick * step), width = this.pen.measureText(label).width;
      this.pen.fillRect(Math.round(x), bottom - GAP, 1, 5);
      this.pen.fillText(label, Math.min(x - width / 2, this.canvas.clientWidth - width), bottom + AXIS / 2 + 1);
    }
  }

  drawLanes() {
    const { members, timeline, clock_ns } = this.record;
    const bars = (style, lane, series, height) => {
      this.pen.fillStyle = colour(style);
      series.forEach((ns, bucket) => {
        const [from, to] = [bucket * timeline.bucket_ns, Math.min(clock_ns, (bucket + 1) * timeline.bucket_ns)];
        const tall = Math.max(1, Math.round(height(ns, to - from)));
        if (ns > 0 && to > from) this.fill(null, from, to, this.y(lane) + LANE - tall, tall);
      });
    };
    for (let lane = 0; lane <= members.length + this.historyLanes.length; lane++) this.fill("lane", 0, clock_ns, this.y(lane), LANE);
    bars("skipped", 0, timeline.skipped_ns, (ns, lengthNs) => Math.min(1, ns / lengthNs) * LANE);
    members.forEach(({ index }, place) => {
      for (const [state, from, to] of outages(this.record, index)) {
        if (to > from) this.fill(state, from, to, this.y(place + 1), LANE);
      }
      bars("busy", place + 1, timeline.busy_ns[index] ?? [], (ns) => Math.min(1, ns / this.tallestNs) * (LANE - 5));
    });
    this.historyLanes.forEach((lane, nth) => lane.draw(this.y(members.length + 1 + nth)));
    this.pen.fillStyle = colour("printed");
    for (const [at, member] of this.lines) this.fill(null, at, at, this.y(member + 1), 4);
  }

  drawMarks(bottom) {
    const taken = [0, 0];
    for (const { at_ns, kind, text } of this.marks.filter(({ at_ns }) => at_ns >= view[0] && at_ns <= view[1])) {
      const label = kind === "fork" ? "fork" : text.replace(/^(\w+) = (?:"([^"]*)")?.*/, "$1 $2");
      const width = this.pen.measureText(label).width;
      const x = Math.min(this.x(at_ns) + 4, this.canvas.clientWidth - width);
      const row = taken.findIndex((edge) => edge < x);
      const top = row < 0 || taken[1] > x ? LABELS - 2 : 2 + row * 14;
      this.fill(kind === "fork" ? "text" : "fault", at_ns, at_ns, top, bottom - GAP - top);
      if (row < 0) continue;
      this.pen.fillText(label, x, 8 + row * 14);
      taken[row] = x + width + 4;
    }
  }

  watchPointer() {
    let startX;
    const dragged = ({ offsetX }) => [startX, offsetX].map((x) => this.timeAt(x)).sort((one, other) => one - other);
    this.canvas.addEventListener("pointerdown", (event) => {
      startX = event.offsetX;
      this.canvas.setPointerCapture(event.pointerId);
    });
    this.canvas.addEventListener("pointermove", (event) => {
      if (startX !== undefined) this.draw(dragged(event));
      this.canvas.title = this.describe(this.timeAt(event.offsetX), Math.floor((event.offsetY - LABELS) / (LANE + GAP)));
    });
    this.canvas.addEventListener("pointerup", (event) => {
      if (startX === undefined) return;
      const [from, to] = dragged(event);
      zoom(Math.abs(event.offsetX - startX) >= LEAST_DRAG && to - from >= 1e3 ? [from, to] : view);
      panels.forEach((panel) => panel.findTime(from));
      startX = undefined;
    });
  }

  describe(atNs, lane) {
    const { members, timeline } = this.record;
    const [member, ofHistory] = [members[lane - 1], this.historyLanes[lane - 1 - members.length]];
    if (ofHistory) return `${(atNs / 1e9).toFixed(3)}s: ${ofHistory.describe(atNs)}`;
    const series = (member ? timeline.busy_ns[member.index] : timeline.skipped_ns) ?? [];
    const share = (100 * (series[Math.floor(atNs / timeline.bucket_ns)] ?? 0)) / timeline.bucket_ns;
    return `${(atNs / 1e9).toFixed(3)}s: ${member ? `${member.name} busy` : "skipped"} ${share.toFixed(2)}%`;
  }

  filter(text) {
    const wanted = text.toLowerCase();
    this.rows = this.allRows.filter(([, name, line]) => `${name} ${line}`.toLowerCase().includes(wanted));
    this.log.firstElementChild.style.height = `${this.rows.length * ROW}px`;
    this.showRows();
  }

  findTime(atNs) {
    const row = this.rows.findIndex(([at]) => at >= atNs);
    this.found = this.rows.at(row);
    this.log.scrollTop = ((row < 0 ? this.rows.length : row) - 1) * ROW;
    this.showRows();
  }

  /** Only the rows in sight exist, so a long log opens as fast as a short one. */
  showRows() {
    const first = Math.floor(this.log.scrollTop / ROW);
    const shown = this.rows.slice(first, first + Math.ceil(this.log.clientHeight / ROW) + 1).map((row) => {
      const [at, name, text, kind] = row;
      const [element, prefix] = [document.createElement("div"), document.createElement("span")];
      prefix.textContent = `${(at / 1e9).toFixed(3).padStart(8)} ${name.padEnd(this.nameWidth)} `;
      element.className = row === this.found ? `${kind} found` : kind;
      element.append(prefix, text);
      return element;
    });
    const rows = this.log.querySelector(".rows");
    rows.style.top = `${first * ROW}px`;
    rows.replaceChildren(...shown);
  }
}

function zoom(range) {
  view = range;
  document.getElementById("reset").disabled = range[0] === 0 && range[1] === wholeNs;
  panels.forEach((panel) => panel.draw());
}

const panels = pictures.map((picture) => new Panel(picture));
document.querySelector("h1").textContent = title;
document.title = summary.length ? title : `${pictures[0].name} - ${title}`;
fillList(document.querySelector(".summary"), summary);
document.getElementById("reset").addEventListener("click", () => zoom([0, wholeNs]));
document.getElementById("filter").addEventListener("input", ({ target }) => {
  panels.forEach((panel) => panel.filter(target.value));
});
addEventListener("resize", () => zoom(view));
zoom(view);
for (const panel of panels) {
  // A failure's cause is most often at the end, and a pass is of most interest from its first fault.
  const firstFault = panel.marks.find(({ kind }) => kind === "fault");
  panel.filter("");
  panel.findTime(panel.record.outcome === "pass" ? (firstFault?.at_ns ?? 0) : Infinity);
}
