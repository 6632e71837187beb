// The verdict, the figures and their age.
import { resolveUnknownChanges, setRefreshCallback } from "/changes.js";
import { formatInteger, getElement, renderList, setText } from "/dom.js";
import { hasSelection, refreshPicture, selectCreator } from "/picture.js";
import { fetchJson, hasToken, makePageUrl, moveToController, showError } from "/session.js";
import { getSearchText, renderTables } from "/tables.js";

const STATUS_PERIOD_MS = 1000;
const PICTURE_PERIOD_MS = 250;
const MAX_AGE_MS = 4000;
const HISTORY_LENGTH = 120;
const VERDICTS = { healthy: "Healthy", degraded: "Degraded", failing: "Failing", stale: "Unknown" };

const histories = { "blank-history": [], "delay-history": [] };
let lastOverview = null;
let lastOverviewTime = 0;
let refreshCount = 0;
let lastRenderedRefresh = 0;

// A suspended device stops performance.now(), so the age is measured on the wall clock.
const getAgeMs = () => Math.abs(Date.now() - lastOverviewTime);
const listOtherControllers = () =>
  lastOverview.controllers.map(({ address }) => address).filter((address) => address !== location.host);

function appendHistory(id, value) {
  const values = histories[id] = [...histories[id], value].slice(-HISTORY_LENGTH);
  const maximum = Math.max(...values, 1);
  const step = HISTORY_LENGTH / Math.max(values.length - 1, 1);
  const points = values.map((entry, index) => `${index * step},${29 - 28 * entry / maximum}`);
  getElement(id).setAttribute("points", points.join(" "));
}

function renderFigures({ admission, frames, findings, cells, controller_index: controllerIndex }) {
  const noLeader = "Unknown while no controller leads";
  setText("source", cells ? `Figures of ${cells.filter(({ verdict }) => verdict).length} of ${cells.length} cells` :
    `Figures of controller ${controllerIndex}${admission ? ", the leader" : ""}`);
  renderList(getElement("findings"), findings.map((finding, index) => ({ ...finding, key: String(index) })), "li",
    (item, { severity, text }) => setText(Object.assign(item, { className: severity }), text));
  setText("stream-count", admission ? formatInteger(admission.stream_count) : "–");
  setText("shed-count", admission ? `${formatInteger(admission.shed_stream_count)} black for lack of capacity` : noLeader);
  setText("room", admission ? formatInteger(admission.room_stream_count) : "–");
  setText("binding-limit", admission ? `Limited by ${admission.binding_limit_text}` : noLeader);
  setText("blank-rate", frames.frames_per_second ? formatInteger(frames.black_per_million) : "–");
  setText("frame-rate", `of ${formatInteger(frames.frames_per_second)} frames/s`);
  setText("delay", frames.frames_per_second ? `${frames.p99_delay_ms.toFixed(1)} ms` : "–");
  setText("median-delay", frames.frames_per_second ? `p50 ${frames.p50_delay_ms.toFixed(1)} ms` : "");
  appendHistory("blank-history", frames.black_per_million);
  appendHistory("delay-history", frames.p99_delay_ms);
}

function renderVerdict() {
  if (!lastOverview) {
    return;
  }
  const isStale = getAgeMs() > MAX_AGE_MS;
  const verdict = isStale ? "stale" : lastOverview.verdict;
  getElement("health").dataset.verdict = verdict;
  setText("verdict", VERDICTS[verdict]);
  document.title = `${VERDICTS[verdict]}: privacy-relay status`;
  getElement("dashboard").classList.toggle("stale", isStale);
  getElement("staleness").hidden = !isStale;
  setText("staleness-text", `These figures are ${formatInteger(getAgeMs() / 1000)} s old. Other controllers:`);
  renderList(getElement("other-controllers"), listOtherControllers().map((key) => ({ key })), "a",
    (link, { key }) => setText(Object.assign(link, { href: makePageUrl(key) }), key));
}

async function refreshStatus() {
  const refreshIndex = ++refreshCount;
  try {
    const overviewPath = `/v1/overview?${new URLSearchParams({ search: getSearchText() })}`;
    // Only the overrides need the store.
    const [overview, { workers }, { relays }, overrideList] = await Promise.all([
      ...[overviewPath, "/v1/workers?partial=true", "/v1/relays?partial=true"].map(fetchJson),
      fetchJson("/v1/overrides?partial=true").catch(({ message }) => ({ overrides: [], error: message }))]);
    if (refreshIndex < lastRenderedRefresh) {
      return;
    }
    lastRenderedRefresh = refreshIndex;
    lastOverview = overview;
    lastOverviewTime = Date.now();
    renderFigures(overview);
    renderTables({ overview, workers, relays, ...overrideList });
    renderVerdict();
    resolveUnknownChanges(overview, overrideList);
    if (!hasSelection() && overview.streams.length) {
      selectCreator(overview.streams[0].creator_id);
    }
    if (hasToken()) {
      showError("");
      getElement("dashboard").hidden = false;
    }
  } catch (error) {
    // Without a token, the form already shows why.
    if (hasToken()) {
      showError(`No status: ${error.message}.`);
      if (lastOverview && getAgeMs() > MAX_AGE_MS) {
        await moveToController(listOtherControllers());
      }
    }
  }
}

async function runPeriodically(refresh, periodMs) {
  if (hasToken()) {
    await refresh();
  }
  setTimeout(runPeriodically, periodMs, refresh, periodMs);
}

setRefreshCallback(refreshStatus);
runPeriodically(refreshStatus, STATUS_PERIOD_MS);
runPeriodically(refreshPicture, PICTURE_PERIOD_MS);
setInterval(renderVerdict, PICTURE_PERIOD_MS);
