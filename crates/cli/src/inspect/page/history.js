// Draws the operations around the one that broke a history, a row each.

/** Times are the driver's own, so they are spaced by their order and not by their size. */
function historyFigure({ name, key, operations }) {
  const make = (tag, className, textContent = "") => Object.assign(document.createElement(tag), { className, textContent });
  const times = [...new Set(operations.flatMap(({ call_ns, return_ns }) => [call_ns, return_ns ?? call_ns]))];
  times.sort((one, other) => one - other);
  const share = (ns) => (ns === null ? 100 : (100 * times.indexOf(ns)) / times.length);
  const seconds = (ns) => (ns === null ? "no answer" : `${(ns / 1e9).toFixed(6)}s`);
  const figure = make("figure", "history");
  figure.append(make("figcaption", "", `${name}, key ${key}: no order explains the red operation, given the orange ones`));
  for (const { text, call_ns, return_ns, role } of operations) {
    const [row, track, bar] = [make("div", role), make("span", "track"), make("i", return_ns === null ? "open" : "")];
    Object.assign(bar.style, { left: `${share(call_ns)}%`, width: `${share(return_ns) - share(call_ns)}%` });
    row.title = `${text}: ${seconds(call_ns)} to ${seconds(return_ns)}`;
    track.append(bar);
    row.append(make("span", "", text), track, make("span", "", seconds(return_ns)));
    figure.append(row);
  }
  return figure;
}
