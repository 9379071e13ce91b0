// Draws histories: the operations of an anomaly, a row each, and rates and latencies under the faults.

/** Operations may be microseconds or minutes apart, so their times are spaced by their order and not by their size. */
function historyFigure({ name, key, operations, anomaly, explanation = [] }) {
  const make = (tag, className, textContent = "") => Object.assign(document.createElement(tag), { className, textContent });
  const times = [...new Set(operations.flatMap(({ call_ns, return_ns }) => [call_ns, return_ns ?? call_ns]))];
  times.sort((one, other) => one - other);
  const share = (ns) => (ns === null ? 100 : (100 * times.indexOf(ns)) / times.length);
  const seconds = (ns) => (ns === null ? "no answer" : `${(ns / 1e9).toFixed(6)}s`);
  const figure = make("figure", "history");
  const caption = key ? `, key ${key}: no order explains the red operation, given the orange ones` : `: ${anomaly}`;
  figure.append(make("figcaption", "", name + caption));
  for (const [nth, { text, call_ns, return_ns, role, client, node, error, edge }] of operations.entries()) {
    const [row, track, bar] = [make("div", role), make("span", "track"), make("i", return_ns === null ? "open" : "")];
    Object.assign(bar.style, { left: `${share(call_ns)}%`, width: `${share(return_ns) - share(call_ns)}%` });
    const notes = [client && `client ${client}`, node && `on ${node}`, `${seconds(call_ns)} to ${seconds(return_ns)}`, error];
    row.title = `${text}: ${notes.filter(Boolean).join(", ")}`;
    const label = `T${nth + 1}${edge ? ` ─${edge}→ T${((nth + 1) % operations.length) + 1}` : ""}: ${text}`;
    track.append(bar);
    row.append(make("span", "", label), track, make("span", "", seconds(return_ns)));
    figure.append(row);
  }
  figure.append(...explanation.map((sentence) => make("p", "", sentence)));
  return figure;
}

/** Each lane has a name, draws itself from its top, and describes a time. */
function historyLanes(panel) {
  const lanesOf = ({ name, periods }) => {
    const count = ({ done, failed, unknown }) => done + failed + unknown;
    const [most, slowestNs] = [count, (period) => period.slowest_ns].map((of) => Math.max(1, ...periods.map(of)));
    // Latencies go from 100 µs up, on a scale of logarithms.
    const height = (ns) => Math.log1p(ns / 1e5) / Math.log1p(slowestNs / 1e5);
    const lane = (label, bars, words) => ({
      name: label,
      draw(top) {
        for (const period of periods) {
          for (const [style, share] of bars(period).filter(([, share]) => share > 0)) {
            const tall = Math.max(1, Math.round(share * LANE));
            panel.fill(style, period.start_ns, period.start_ns + period.length_ns, top + LANE - tall, tall);
          }
        }
      },
      describe(atNs) {
        const period = periods.find(({ start_ns, length_ns }) => start_ns <= atNs && atNs < start_ns + length_ns);
        return `${name}: ${period ? words(period) : "no operations"}`;
      },
    });
    const rates = (it) => [
      ["printed", it.unknown && count(it) / most],
      ["fault", it.failed && (it.done + it.failed) / most],
      ["pass", it.done / most],
    ];
    const perSecond = (it) => ["done", "failed", "unknown"].map((outcome) => `${((it[outcome] * 1e9) / it.length_ns).toFixed(1)} ${outcome}`);
    const latencies = (it) => [["off", height(it.slowest_ns)], ["busy", height(it.median_ns)]];
    return [
      lane("rate", rates, (it) => `${perSecond(it).join(", ")} a second`),
      lane("latency", latencies, (it) => `${duration(it.median_ns)} in the median, and ${duration(it.slowest_ns)} at most`),
    ];
  };
  return panel.record.members.flatMap((member) => member.histories ?? []).flatMap(lanesOf);
}

/** Marks the operations of each anomaly, with a line from each of a cycle to the next. */
function drawAnomalies(panel, top) {
  const { pen } = panel;
  pen.fillStyle = pen.strokeStyle = colour("fault");
  for (const { operations } of panel.record.members.flatMap((member) => member.broken_history ?? [])) {
    const shown = [...operations.entries()].filter(([, { role }]) => role !== "nearby");
    const rowOf = (place) => top + ((place + 0.5) * LANE) / shown.length;
    pen.beginPath();
    shown.forEach(([nth, { call_ns, return_ns, edge }], place) => {
      const endNs = return_ns ?? call_ns;
      panel.fill(null, call_ns, endNs, rowOf(place) - 2, 4);
      if (shown.length <= 2) pen.fillText(`T${nth + 1}`, panel.x(endNs) + 4, rowOf(place));
      if (edge) pen.lineTo(panel.x((call_ns + endNs) / 2), rowOf(place));
    });
    pen.closePath();
    pen.stroke();
  }
}

/** The lanes under the members'. A history with times of its own has no periods, and is not drawn in cluster time. */
function lanesOfHistories(panel) {
  const lanes = historyLanes(panel);
  const [broken] = panel.record.members.flatMap((member) => member.broken_history ?? []);
  const anomaly = { name: "anomaly", draw: (top) => drawAnomalies(panel, top), describe: () => broken.anomaly };
  return broken && lanes.length ? [...lanes, anomaly] : lanes;
}
