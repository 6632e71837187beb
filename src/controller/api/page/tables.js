// The lists of streams, nodes and overrides.
import { makeForgetAction, makeOverrideAction, setReadyRelays } from "/actions.js";
import { findOverrideVersion } from "/changes.js";
import { createElement, formatInteger, getElement, renderList, setText } from "/dom.js";
import { selectCreator } from "/picture.js";

const MAX_ROW_COUNT = 50;
const DENSE_WORKER_COUNT = 500;
// Rows are listed in this order, so that the row limit never hides a faulty worker.
const WORKER_STATES = ["missing", "quarantined", "probation", "draining", "healthy"];
const QUARANTINE_CAUSES = {
  wrong_canary: "wrong answer to a canary",
  canary_timeouts: "canaries timed out",
  wrong_frames: "wrong results for real frames",
};

const collator = new Intl.Collator("en", { numeric: true });
export const getSearchText = () => getElement("search").value.trim();
const matchesSearch = (row) =>
  (row.searchTexts ?? row.cells.slice(0, 3)).some((text) => String(text).toLowerCase().includes(getSearchText().toLowerCase()));

function renderRow(element, row, headers) {
  element.className = row.needsAttention ? "attention" : "";
  headers.forEach((header, index) => {
    const cell = element.cells[index] ?? element.appendChild(createElement("td", { className: header.className }));
    if (index < row.cells.length) {
      setText(cell, row.cells[index]);
      return;
    }
    renderList(cell, row.actions, "button", (button, action) => {
      setText(button, action.text);
      button.setAttribute("aria-label", `${action.text} ${row.target ?? row.cells[0]}`);
      button.onclick = action.run;
    });
  });
}

// A row has a `key`, its `cells` and, for the last column, `actions`.
function renderTable(id, rows, emptyNote) {
  const headers = [...getElement(id).parentElement.tHead.rows[0].cells];
  renderList(getElement(id), rows.slice(0, MAX_ROW_COUNT), "tr", (element, row) => renderRow(element, row, headers));
  const note = rows.length > MAX_ROW_COUNT ? `The first ${MAX_ROW_COUNT} are shown; search for others.` : "";
  setText(`${id}-note`, rows.length ? note : emptyNote ?? (getSearchText() ? "No match." : "None."));
}

const makeMissingRows = (overview, role, columnCount) =>
  overview.missing_nodes.filter((node) => node.role === role).map((node) => ({
    key: `missing ${node.name}`,
    state: "missing",
    needsAttention: true,
    cells: [node.name, `missing for ${formatInteger(node.absent_seconds)} s`, ...Array(columnCount - 2).fill("")],
    actions: [makeForgetAction(node)],
  }));

function renderStreams({ streams, admission }, makeAction) {
  const makeViewAction = (creator) => ({
    key: "view",
    text: "View",
    run() {
      selectCreator(creator);
      getElement("output").scrollIntoView({ block: "nearest" });
    },
  });
  renderTable("streams", streams.map((stream) => ({
    key: stream.stream_id,
    needsAttention: !["live", "no publisher yet"].includes(stream.state_text),
    cells: [stream.creator_id, stream.state_text, stream.stream_id, stream.primary],
    actions: [makeViewAction(stream.creator_id), makeAction("force-black", stream.creator_id)],
  })), admission ? undefined : "Unknown while no controller leads.");
}

function renderWorkers(workers, overview, makeAction, isSet) {
  const describeState = (worker) => {
    const cause = isSet("quarantine-worker", worker.name) ? "by an administrator" :
      QUARANTINE_CAUSES[worker.quarantine_cause] ?? worker.quarantine_cause;
    return worker.state === "quarantined" ? `quarantined: ${cause}` : worker.state;
  };
  const rows = workers.map((worker) => ({
    key: `${worker.name} ${worker.address}`,
    state: worker.state,
    needsAttention: worker.state === "quarantined",
    cells: [worker.name, describeState(worker), worker.failure_domain, worker.quarantine_count],
    actions: ["quarantine-worker", "drain-worker"].map((kind) => makeAction(kind, worker.name)),
  })).concat(makeMissingRows(overview, "worker", 4));
  rows.sort((left, right) => collator.compare(left.cells[0], right.cells[0]));

  getElement("worker-grid").classList.toggle("dense", rows.length > DENSE_WORKER_COUNT);
  renderList(getElement("worker-grid"), rows, "div", (cell, row) => Object.assign(cell, {
    className: `cell ${row.state}`,
    title: `${row.cells[0]} ${row.cells[1]}`,
    onclick: () => { getElement("search").value = row.cells[0]; },
  }));
  const groups = WORKER_STATES.map((state) => rows.filter((row) => row.state === state));
  getElement("legend").replaceChildren(...WORKER_STATES.map((state, index) => {
    const entry = createElement("span");
    entry.append(createElement("i", { className: `cell ${state}` }), `${groups[index].length} ${state}`);
    return entry;
  }));
  renderTable("workers", groups.flat().filter(matchesSearch));
}

function renderRelays(relays, overview, makeAction) {
  const rows = makeMissingRows(overview, "relay", 7).concat(relays.map((relay) => ({
    key: relay.address,
    needsAttention: !relay.is_ready && !relay.is_draining,
    cells: [relay.node_name, relay.is_draining ? "draining" : relay.is_ready ? "ready"
      : relay.is_ejected ? "ejected" : "not ready",
      ...(overview.admission && overview.relay_streams[relay.address]) ?? ["–", "–"],
      relay.failure_domain, relay.subscriber_count, relay.p99_delay_ms.toFixed(1)],
    actions: [makeAction("drain-relay", relay.node_name)],
  })));
  rows.sort((left, right) =>
    right.needsAttention - left.needsAttention || collator.compare(left.cells[0], right.cells[0]));
  renderTable("relays", rows.filter(matchesSearch));
}

function renderControlNodes(overview) {
  const getName = (role, node, nodes) =>
    `${node.cell ? `cell-${node.cell}-` : ""}${role}-${nodes.filter(({ cell }) => cell === node.cell).indexOf(node)}`;
  const makeRows = (role, nodes) => nodes.map((node) => ({
    key: node.address,
    needsAttention: Boolean(node.error),
    cells: [getName(role, node, nodes), node.error ? "not serving" : node.is_leader ? "leader" : "follower", node.address],
  }));
  renderTable("control-nodes",
    [...makeRows("controller", overview.controllers), ...makeRows("store", overview.store.members)]);
}

function renderCells({ cells }) {
  getElement("cell-section").hidden = !cells;
  renderTable("cells", (cells ?? []).map(({ cell, verdict, admission }) => ({
    key: String(cell),
    needsAttention: verdict !== "healthy",
    cells: [cell, verdict ?? "does not answer",
      ...admission ? [admission.stream_count, admission.room_stream_count].map(formatInteger) : ["–", "–"]],
  })));
}

export function renderTables({ overview, workers, relays, overrides, version, fingerprints, error,
  is_complete: isComplete, missing_cells: missingCells }) {
  setReadyRelays(overview.ready_relays, relays);
  const unknownCause = error ?? (missingCells?.length ? `cell ${missingCells[0].cell} does not answer` :
    isComplete ? "" : "no relay has reported to this controller");
  const overrideKeys = new Set(overrides.map(({ kind, target }) => `${kind} ${target}`));
  const isSet = (kind, target) => overrideKeys.has(`${kind} ${target}`);
  const makeAction = (kind, target) => makeOverrideAction(kind, target, isSet(kind, target) ? {
    version: findOverrideVersion({ overrides, version }, `${kind} ${target}`), fingerprint: fingerprints[`${kind} ${target}`],
  } : null);
  renderStreams(overview, makeAction);
  renderWorkers(workers, overview, makeAction, isSet);
  renderRelays(relays, overview, makeAction);
  renderTable("overrides", overrides.map(({ kind, target }) => (
    { key: `${kind} ${target}`, target, cells: [kind, target], actions: [makeAction(kind, target)],
      searchTexts: [kind, target, kind === "force-black" ? "black: forced" : ""] }
  )).filter(matchesSearch));
  if (unknownCause) {
    setText("overrides-note", `${overrides.length ? "Others may be missing" : "Unknown"}, because ${unknownCause}.`);
  }
  renderControlNodes(overview);
  renderCells(overview);
}
