// Polls status.json and draws it. Every text from the cluster is inserted as a text node.

const POLL_INTERVAL_MS = 2000;
// Rates are averages over this many intervals, because counters arrive about once per second.
const RATE_INTERVAL_COUNT = 5;
const RATE_WINDOW_SECONDS = (RATE_INTERVAL_COUNT * POLL_INTERVAL_MS) / 1000;
const CHART_POINT_COUNT = 150;
const CHART_HEIGHT = 40;
const MAX_ROW_COUNT = 32;
// Figures are marked as stale at this age, also while the request for newer ones is still open.
const STALE_AGE_MS = 3 * POLL_INTERVAL_MS;
const SEVERITY_CLASSES = ["good", "warning", "bad"];

// The latest status documents, oldest first.
const samples = [];
// By section id.
const chartValues = new Map();
const sortOrders = new Map();
const expandedSectionIds = new Set();
// When the latest document arrived, and why there is no later one.
let sampleTime = null;
let pollError = null;
let isPolling = false;

const formatCount = (value) => value.toLocaleString("en-US", { maximumFractionDigits: 1 });
const formatRate = (value) => `${formatCount(value < 100 ? value : Math.round(value))}/s`;
const formatPercent = (value) => `${Math.round(100 * value)}%`;
const formatShare = (percent) => `${percent}%`;
const formatByteRate = (value) => `${formatBytes(value)}/s`;
const formatMicroseconds = (value) => (value < 1e6 ? `${formatCount(value / 1e3)} ms` : `${formatCount(value / 1e6)} s`);
const formatOptional = (value, format) => (value == null || Number.isNaN(value) ? "–" : format(value));

function formatBytes(value) {
  const exponent = Math.min(5, Math.floor(Math.log2(Math.max(value, 1)) / 10));
  const number = value / 1024 ** exponent;
  const unit = ["B", "KiB", "MiB", "GiB", "TiB", "PiB"][exponent];
  return `${number.toFixed(number < 10 && exponent > 0 ? 1 : 0)} ${unit}`;
}

function createElement(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

// Like replaceChildren, but keeps the nodes that are unchanged, and with them the user's selection.
function updateChildren(parent, children) {
  children.forEach((child, index) => {
    const current = parent.childNodes[index];
    if (!current) parent.append(child);
    else if (current.cloneNode().isEqualNode(child.cloneNode())) updateChildren(current, [...child.childNodes]);
    else current.replaceWith(child);
  });
  while (parent.childNodes.length > children.length) parent.lastChild.remove();
}

// Returns NaN until there are two samples, and after a counter has been reset.
function computeRate(readCounter) {
  const [first, last] = [samples[0], samples.at(-1)];
  const increase = readCounter(last) - readCounter(first);
  return increase >= 0 ? increase / (last.monitor_seconds - first.monitor_seconds) : NaN;
}

function computeRoundQuantile(status, quantile) {
  const first = samples[0];
  const earlierCounts = first.term === status.term ? first.round_counts_by_microseconds : {};
  const buckets = Object.entries(status.round_counts_by_microseconds)
    .map(([bound, count]) => [Number(bound), count - (earlierCounts[bound] ?? 0)])
    .filter(([, count]) => count > 0)
    .sort(([left], [right]) => left - right);
  let remainingCount = quantile * buckets.reduce((sum, [, count]) => sum + count, 0);
  return buckets.find(([, count]) => (remainingCount -= count) <= 0)?.[0];
}

function describeProcess(process, status) {
  const name = process.role + process.id;
  const counters = process.state === "down" ? {} : process.counters;
  const getRate = (counter) =>
    counter in counters ? computeRate((sample) => sample.counters.get(name)?.[counter]) : NaN;
  const conditions = [process.state, process.mode !== "active" && process.mode, process.is_slow && "slow"];
  const state = conditions.filter(Boolean).join(", ");
  return {
    ...process,
    ...counters,
    name,
    state,
    severity: process.state === "down" ? "bad" : ["up", "active", "standby"].includes(state) ? "" : "warning",
    cpu: getRate("cpu_microseconds") / 1e6,
    diskLoad: Math.min(1, Math.max(getRate("read_busy_microseconds"), getRate("write_busy_microseconds")) / 1e6),
    readRate: getRate("read_bytes"),
    writeRate: getRate("written_bytes"),
    applyRate: getRate("applied_bytes"),
    receiveRate: getRate("received_bytes"),
    lag: Math.max(0, status.closed_round - counters.applied_round),
  };
}

function describeTable(table) {
  const readCount = (sample) => sample.tables.find((other) => other.table === table.table)?.operation_count;
  return { ...table, operationRate: computeRate(readCount), severity: table.late_batch_count > 0 ? "warning" : "" };
}

function describeHotRange(range) {
  const trafficRate = computeRate((sample) => sample.hot_ranges.find((other) => other.id === range.id)?.traffic_bytes);
  const isCold = range.state === "striped" && trafficRate === 0;
  return {
    ...range,
    trafficRate,
    state: isCold ? "striped, cold" : range.state,
    nodeList: range.nodes.join(", "),
  };
}

function describeBusiestRange(range) {
  return {
    ...range,
    stripedRange: range.hot_range_id ?? "none",
    nodeList: range.nodes.join(", "),
  };
}

function drawCard(id, figure, details) {
  const card = document.getElementById(id);
  card.querySelector(".figure").textContent = figure;
  const items = Object.entries(details).flatMap(([term, text]) => [
    createElement("dt", {}, term),
    createElement("dd", {}, text),
  ]);
  updateChildren(card.querySelector("dl"), items);
}

function extendChart(id, value, minimumScale = 1) {
  if (Number.isNaN(value)) return;
  const values = [...(chartValues.get(id) ?? []), value].slice(-CHART_POINT_COUNT);
  chartValues.set(id, values);
  const scale = Math.max(minimumScale, ...values);
  const firstX = CHART_POINT_COUNT - values.length;
  const points = values.map((point, index) => `${firstX + index},${CHART_HEIGHT * (1 - point / scale)}`);
  document.querySelector(`#${id} path`).setAttribute("d", `M${points.join("L")}`);
}

// A column is [title, field, format]. One with a format is numeric, and first sorts in descending order.
const getClassName = (format) => (format ? "number" : "");

function createTable(id, columns) {
  const headers = columns.map(([title, field, format], index) => {
    const onclick = () => {
      const previous = sortOrders.get(id);
      const isDescending = previous?.field === field ? !previous.isDescending : Boolean(format);
      sortOrders.set(id, { field, isNumeric: Boolean(format), isDescending });
      for (const header of headers) header.ariaSort = null;
      headers[index].ariaSort = isDescending ? "descending" : "ascending";
      drawTables();
    };
    return createElement("th", { className: getClassName(format) }, createElement("button", { onclick }, title));
  });
  const head = createElement("thead", {}, createElement("tr", {}, ...headers));
  document.querySelector(`#${id} table`).append(head, createElement("tbody"));
  const toggleRows = () => {
    if (!expandedSectionIds.delete(id)) expandedSectionIds.add(id);
    drawTables();
  };
  document.getElementById(id).append(createElement("button", { className: "row-toggle", hidden: true, onclick: toggleRows }));
}

// Rows with a severity are first.
function drawTable(id, columns, rows, emptyText) {
  const section = document.getElementById(id);
  const { field: sortField, isNumeric, isDescending } = sortOrders.get(id) ?? {};
  const compareValues = (left, right) =>
    (isDescending ? -1 : 1) *
    (isNumeric ? (left || 0) - (right || 0) : String(left).localeCompare(right, "en", { numeric: true }));
  const sortedRows = rows.toSorted(
    (left, right) => !left.severity - !right.severity || compareValues(left[sortField], right[sortField]),
  );

  const isExpanded = expandedSectionIds.has(id);
  const lines = sortedRows.slice(0, isExpanded ? rows.length : MAX_ROW_COUNT).map((row) => {
    const cells = columns.map(([, field, format]) =>
      createElement("td", { className: getClassName(format) }, formatOptional(row[field], format ?? String)),
    );
    return createElement("tr", { className: row.severity ?? "" }, ...cells);
  });
  const table = section.querySelector("table");
  updateChildren(table.tBodies[0], lines);
  table.hidden = rows.length === 0;
  const overflowText = `The first ${MAX_ROW_COUNT} of ${formatCount(rows.length)}. Select a column to sort by it.`;
  section.querySelector(".note").textContent = table.hidden ? emptyText : rows.length > lines.length ? overflowText : "";
  Object.assign(section.querySelector(".row-toggle"), {
    hidden: rows.length <= MAX_ROW_COUNT,
    textContent: isExpanded ? `Show the first ${MAX_ROW_COUNT}` : "Show all",
  });
}

const VERSION_COLUMN = ["Version", "version"];
const PROCESS_COLUMNS = [
  ["Process", "name"],
  ["Host", "host"],
  ["State", "state"],
  ["CPU", "cpu", formatPercent],
  ["Memory", "memory_bytes", formatBytes],
];
const NODE_COLUMNS = [
  ...PROCESS_COLUMNS,
  ["Applied", "applyRate", formatByteRate],
  ["Disk busy", "diskLoad", formatPercent],
  ["Read", "readRate", formatByteRate],
  ["Written", "writeRate", formatByteRate],
  ["Stored", "stored_bytes", formatBytes],
  ["Free", "available_disk_bytes", formatBytes],
  ["Queries", "waiting_query_count", formatCount],
  ["Rounds behind", "lag", formatCount],
  VERSION_COLUMN,
];
const SERVICE_COLUMNS = [...PROCESS_COLUMNS, ["Received", "receiveRate", formatByteRate], ["Address", "address"], VERSION_COLUMN];
const TABLE_COLUMNS = [
  ["Table", "table"],
  ["Size of one copy", "stored_bytes", formatBytes],
  ["Shards", "shard_count", formatCount],
  ["Operations", "operationRate", formatRate],
  ["Unconfirmed results", "unconfirmed_batch_count", formatCount],
  ["Late results", "late_batch_count", formatCount],
  ["Longest wait", "result_delay_microseconds", formatMicroseconds],
];
const HOT_RANGE_COLUMNS = [
  ["Range", "id"],
  ["Table", "table"],
  ["State", "state"],
  ["Stripes", "stripe_count", formatCount],
  ["Traffic", "trafficRate", formatByteRate],
  ["Nodes", "nodeList"],
];

const BUSIEST_RANGE_COLUMNS = [
  ["Table", "table"],
  ["Traffic", "traffic_percent", formatShare],
  ["Of it queries", "query_percent", formatShare],
  ["Striped range", "stripedRange"],
  ["Nodes", "nodeList"],
];

function drawLoadMap(nodes) {
  const squares = nodes.map((node) => {
    const title = `${node.name} on ${node.host}: ${node.state}, disk busy ${formatOptional(node.diskLoad, formatPercent)}`;
    const square = createElement("span", { className: `square ${node.severity}`, title });
    square.style.setProperty("--load", formatPercent(node.diskLoad || 0));
    return square;
  });
  updateChildren(document.getElementById("load-map"), squares);
}

function drawTables() {
  const status = samples.at(-1);
  if (!status) return;
  const processes = status.processes.map((process) => describeProcess(process, status));
  const nodes = processes.filter((process) => process.role === "node");
  const services = ["coordinator", "gateway"].flatMap((role) => processes.filter((process) => process.role === role));
  const filter = document.getElementById("filter").value.trim().toLowerCase();
  const matchingNodes = nodes.filter((node) => `${node.name} ${node.host} ${node.state}`.toLowerCase().includes(filter));
  drawLoadMap(nodes);
  drawTable("tables", TABLE_COLUMNS, status.tables.map(describeTable), "There is no table.");
  drawTable("nodes", NODE_COLUMNS, matchingNodes, "No node matches.");
  drawTable("busiest-ranges", BUSIEST_RANGE_COLUMNS, status.busiest_ranges.map(describeBusiestRange), "The active coordinator has seen no batch yet.");
  drawTable("hot-ranges", HOT_RANGE_COLUMNS, status.hot_ranges.map(describeHotRange), "No key range is hot enough to be striped over several nodes.");
  drawTable("services", SERVICE_COLUMNS, services, "");
}

function drawCards(status) {
  const roundRate = computeRate((sample) => sample.closed_round);
  const [medianTime, tailTime] = [0.5, 0.99].map((quantile) => formatOptional(computeRoundQuantile(status, quantile), formatMicroseconds));
  extendChart("rounds", roundRate);
  drawCard("rounds", formatOptional(roundRate, formatRate), {
    "Not yet answered": formatCount(status.planned_round - status.answered_round),
    "Median time": medianTime,
    "p99 time": tailTime,
  });

  const operationRate = computeRate((sample) => sample.operation_count);
  extendChart("operations", operationRate);
  drawCard("operations", formatOptional(operationRate, formatRate), {
    Batches: formatOptional(computeRate((sample) => sample.sequence), formatRate),
    "Latest sequence": formatCount(status.sequence),
    "In all": formatCount(status.operation_count),
  });

  extendChart("results", status.result_delay_microseconds, Math.max(1, status.result_deadline_microseconds));
  drawCard("results", formatMicroseconds(status.result_delay_microseconds), {
    Deadline: formatOptional(status.result_deadline_microseconds || null, formatMicroseconds),
    "Late batches": formatCount(status.late_batch_count),
    "Unconfirmed batches": formatCount(status.unconfirmed_batch_count),
  });

  extendChart("backlog", status.backlog_bytes, status.backlog_limit_bytes);
  drawCard("backlog", formatBytes(status.backlog_bytes), {
    "Commits wait above": formatBytes(status.backlog_limit_bytes),
    Used: formatOptional(status.backlog_bytes / status.backlog_limit_bytes, formatPercent),
    "Control state": formatOptional(status.control_state_bytes, formatBytes),
  });

  const shardCount = status.underreplicated_shard_count;
  const segmentCount = status.underreplicated_segment_count;
  const replicatedPercent = Math.floor(100 * (1 - shardCount / Math.max(1, status.shard_count)));
  const completeText = status.replication_factor === 1 ? "One copy only" : "All copies exist";
  const hasDownNode = status.processes.some((process) => process.role === "node" && process.state === "down");
  const isWaiting = hasDownNode && shardCount > 0 && status.backfilling_shard_count === 0;
  const repairBlocker = status.available_host_count >= status.replication_factor ? "--repair-delay" : "another host";
  extendChart("repair", shardCount);
  drawCard("repair", shardCount + segmentCount === 0 ? completeText : `${replicatedPercent}% replicated`, {
    "Shards to repair": `${formatCount(shardCount)} of ${formatCount(status.shard_count)}`,
    "Shards being copied": formatCount(status.backfilling_shard_count),
    "Segments to repair": formatCount(segmentCount),
    ...(isWaiting && { "Waiting for": status.unreachable_shard_count > 0 ? "the lost nodes" : repairBlocker }),
  });
}

function drawHealth(state, severity, messages) {
  const text = state[0].toUpperCase() + state.slice(1);
  Object.assign(document.getElementById("health"), { textContent: text, className: severity });
  updateChildren(document.getElementById("problems"), messages.map((message) => createElement("li", {}, message)));
  document.getElementById("problems").className = severity;
  document.title = `buftree: ${text}`;
}

function drawStatus(status) {
  drawHealth(status.health, SEVERITY_CLASSES[status.severity], [...status.problems, ...status.warnings]);
  const nodes = status.processes.filter((process) => process.role === "node");
  const hostCount = new Set(nodes.map((node) => node.host)).size;
  document.getElementById("summary").textContent =
    `${formatCount(nodes.length)} nodes on ${hostCount} hosts, replication factor ${status.replication_factor}, ` +
    `coordinator${status.processes.find((process) => process.state === "active").id} active in term ${status.term}`;
  drawCards(status);
  drawTables();
}

function drawStaleness() {
  const age = sampleTime === null ? 0 : performance.now() - sampleTime;
  // A hidden page's timers are throttled, so only an open request shows that the cluster is silent.
  const isStale = pollError !== null || (isPolling && age > STALE_AGE_MS);
  if (isStale) drawHealth("no status", "bad", [pollError ?? "neither the monitor nor the cluster has answered"]);
  document.querySelector("main").className = isStale ? "stale" : "";
  document.getElementById("age").textContent =
    isStale && sampleTime !== null ? `The figures below are ${Math.round(age / 1000)} s old.` : "";
}

async function pollStatus() {
  isPolling = true;
  try {
    // Unlike the page's own URL, location.origin has no password, which fetch would reject.
    const url = new URL("status.json", location.origin + location.pathname);
    const response = await fetch(url, { signal: AbortSignal.timeout(15000) }).catch(() => {
      // A running monitor reports a silent cluster sooner than that.
      throw new Error(`buftree monitor at ${location.host} does not answer; the cluster's state is unknown`);
    });
    if (response.status !== 200 && response.status !== 503) throw new Error(await response.text());
    const status = await response.json();
    if (status.error) throw new Error(status.error);
    status.counters = new Map(status.processes.map((process) => [process.role + process.id, process.counters]));
    // A rate across a gap in polling would present earlier work as current.
    if (status.monitor_seconds - samples.at(-1)?.monitor_seconds > RATE_WINDOW_SECONDS) samples.length = 0;
    if (samples.push(status) > RATE_INTERVAL_COUNT + 1) samples.shift();
    drawStatus(status);
    [sampleTime, pollError] = [performance.now(), null];
  } catch (error) {
    pollError = error.message;
  }
  isPolling = false;
  drawStaleness();
  setTimeout(pollStatus, POLL_INTERVAL_MS);
}

createTable("tables", TABLE_COLUMNS);
createTable("nodes", NODE_COLUMNS);
createTable("busiest-ranges", BUSIEST_RANGE_COLUMNS);
createTable("hot-ranges", HOT_RANGE_COLUMNS);
createTable("services", SERVICE_COLUMNS);
document.getElementById("filter").addEventListener("input", drawTables);
setInterval(drawStaleness, 1000);
pollStatus();
