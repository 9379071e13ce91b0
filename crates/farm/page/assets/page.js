// Keeps a view fresh, and adds shortcuts. The controller writes all markup, and this only moves it into place.

const REFRESH_MS = 2000;
const SLOWEST_REFRESH_MS = 10000;
const PATIENCE_MS = 20000;
/** A search stops by itself once it has this many lines. */
const LINES_FOUND = 200;
const ROW_LINKS = "main tbody tr:has(a), #lines > div:has(a:not([tabindex]))";

/** @param {number} ms */
const sleep = (ms) => new Promise((wake) => setTimeout(wake, ms));

/**
 * Gives a view, or nothing while the farm is down. Any other refusal, or the form to sign in, is shown in place of this page.
 * A run that has gone stays in view, since nothing else has its log.
 * @param {string} address
 */
async function load(address) {
  try {
    const reply = await fetch(address, { signal: AbortSignal.timeout(PATIENCE_MS) });
    const view = new DOMParser().parseFromString(await reply.text(), "text/html");
    if (reply.ok && !view.getElementById("token")) return view;
    const gone = document.getElementById("gone");
    if (reply.status === 404 && gone) {
      gone.hidden = false;
      for (const part of document.querySelectorAll("h1 .badge, .command")) part.remove();
      for (const part of document.querySelectorAll("[data-live]")) part.removeAttribute("data-live");
      return view;
    }
    if (reply.status < 500) location.reload();
  } catch {
    // The caller says that the farm is down.
  }
  return null;
}

/** @param {boolean} isDown */
function showOutage(isDown) {
  document.getElementById("offline")?.toggleAttribute("hidden", !isDown);
}

/**
 * Replaces a part of the page, and keeps the reader's place in it.
 * @param {Element} old
 * @param {Element} fresh
 */
function replace(old, fresh) {
  const selection = getSelection();
  if (old.isEqualNode(fresh)) return;
  if (selection && !selection.isCollapsed && selection.containsNode(old, true)) {
    document.getElementById("held")?.removeAttribute("hidden");
    return;
  }
  const focused = document.activeElement;
  const alike = (/** @type {Element} */ part) =>
    [...part.querySelectorAll(focused?.tagName ?? "a")].filter(
      (it) => it.getAttribute("href") === focused?.getAttribute("href"),
    );
  const heir = focused && alike(fresh)[alike(old).indexOf(focused)];
  const boxes = (/** @type {Element} */ part) => [...part.querySelectorAll(".scroll, .log")];
  const places = boxes(old).map((box) => ({ left: box.scrollLeft, top: box.scrollTop }));
  old.replaceWith(fresh);
  for (const [nth, box] of boxes(fresh).entries()) box.scrollTo(places[nth]);
  if (heir instanceof HTMLElement) heir.focus({ preventScroll: true });
}

/** A view that is slow to make is asked for less often. One that cannot change only asks whether the farm is up. */
async function keepFresh() {
  let tookMs = 0;
  while (document.querySelector("footer, [data-retry]")) {
    await sleep(Math.min(Math.max(REFRESH_MS, 10 * tookMs), SLOWEST_REFRESH_MS));
    if (document.hidden) continue;
    const began = performance.now();
    const overdue = setTimeout(showOutage, SLOWEST_REFRESH_MS, true);
    const fresh = await load(document.querySelector("[data-live], [data-retry]") ? location.href : "/alive");
    clearTimeout(overdue);
    tookMs = fresh ? performance.now() - began : 0;
    if (document.querySelector("[data-retry]")) {
      if (fresh) location.reload();
      continue;
    }
    showOutage(!fresh);
    document.getElementById("held")?.setAttribute("hidden", "");
    for (const old of document.querySelectorAll("[data-live]")) {
      const part = fresh?.getElementById(old.id);
      if (part) replace(old, part);
    }
  }
}

/** The controller searches a log for only so long at a time, and a running episode's log grows. */
async function keepSearching() {
  const lines = document.getElementById("lines");
  for (;;) {
    const rest = document.getElementById("rest");
    if (!lines || !rest?.dataset.next || lines.childElementCount >= LINES_FOUND) return;
    if ("growing" in rest.dataset) await sleep(REFRESH_MS);
    const more = await load(rest.dataset.next);
    showOutage(!more);
    if (!more) {
      await sleep(REFRESH_MS);
      continue;
    }
    lines.append(...(more.getElementById("lines")?.children ?? []));
    rest.replaceWith(more.querySelector("#rest, #page > .notice") ?? "");
  }
}

/**
 * Moves to another row, and in a grid stays in the column.
 * @param {number} step
 */
function moveByRow(step) {
  const rows = [...document.querySelectorAll(ROW_LINKS)];
  const row = rows[rows.findIndex((it) => it.contains(document.activeElement)) + step];
  const column = document.activeElement?.closest(".grid")?.querySelector("td:focus-within");
  const below = column instanceof HTMLTableCellElement ? row?.children[column.cellIndex]?.querySelector("a") : null;
  (below ?? row?.querySelector("a"))?.focus();
}

/** @param {KeyboardEvent} event */
function obeyKey(event) {
  const { key, target } = event;
  if (event.ctrlKey || event.metaKey || event.altKey || !(target instanceof HTMLElement)) return;
  if (target.matches("input, select")) {
    if (key === "Escape") target.blur();
  } else if (key === "j" || key === "k") {
    moveByRow(key === "j" ? 1 : -1);
  } else if (key === "/") {
    const box = document.querySelector("input[type=search]");
    if (box instanceof HTMLInputElement) {
      event.preventDefault();
      box.focus();
      box.select();
    }
  } else {
    [...document.links].find((link) => link.dataset.key === key)?.click();
  }
}

/** @param {MouseEvent} event */
async function obeyClick({ target, clientX }) {
  if (!(target instanceof Element)) return;
  const lane = target.closest(".lane");
  if (lane) {
    const { left, width } = lane.getBoundingClientRect();
    const seconds = (Number(lane.parentElement?.dataset.seconds) * Math.max(0, clientX - left)) / width;
    location.assign(`?around=${seconds.toFixed(6)}#log`);
  } else if (target.matches("[data-copy]")) {
    await navigator.clipboard.writeText(target.previousElementSibling?.textContent ?? "");
    target.textContent = "Copied";
    await sleep(REFRESH_MS);
    target.textContent = "Copy";
  }
}

// A browser sends no fragment, so only this can carry it through the form to sign in.
const next = document.querySelector("input[name=next]");
if (next instanceof HTMLInputElement) next.value += location.hash;
document.addEventListener("keydown", obeyKey);
document.addEventListener("click", obeyClick);
keepFresh();
keepSearching();
