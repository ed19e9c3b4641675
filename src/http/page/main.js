// Polls /cluster, and shows it.

const POLL_INTERVAL_MS = 1000;
const REQUEST_TIMEOUT_MS = 5000;
const QUANTILE_SAMPLE_COUNT = 6;
const PHASE_BY_LABEL = {
  "whole write": "client_write",
  "queue": "queue",
  "execute": "execute",
  "replay": "replay",
  "flush": "flush",
  "apply": "apply",
  "read barrier": "read_barrier",
  "whole read": "client_read",
};

const rateChart = new Chart("rate-chart", formatRate, makeLinearAxis);
const latencyChart = new Chart("latency-chart", formatSeconds, makeLogarithmicAxis);
const busyChart = new Chart("busy-chart", formatRate, makeLinearAxis, ["#e5484d"]);
const jobChart = new Chart("job-chart", formatSeconds, makeLinearAxis, ["#a05ee6"]);
let samples = [];

// Returns the badge's text, its class and an explanation.
function describeState(cluster) {
  const alarmedNode = cluster.nodes.find(node => node.alarm !== null);
  if (alarmedNode) return ["Alarm", "bad", `${alarmedNode.name}: ${alarmedNode.alarm}.`];
  const waitingNode = cluster.nodes.find(node => node.wait_reason !== null);
  const waitSentence = waitingNode && `${waitingNode.name} cannot recover yet: ${waitingNode.wait_reason}.`;
  if (cluster.master === null) return ["No master", "bad", waitSentence ?? "Writes wait until a quorum elects one."];
  const absentNames = cluster.nodes.filter(node => node.member && !node.can_serve).map(node => node.name);
  const sentences = [];
  if (absentNames.length > 0) sentences.push(`Not serving: ${absentNames.join(", ")}.`);
  if (waitSentence) sentences.push(waitSentence);
  if (!cluster.can_lose_any_site) sentences.push(`Writes would stop without site ${cluster.critical_sites.join(" or ")}.`);
  return absentNames.length > 0 ? ["Degraded", "warning", sentences.join(" ")] : ["Healthy", "good", sentences.join(" ")];
}

function showState(text, className, explanation) {
  setText("state", text, `badge ${className}`);
  setText("explanation", explanation);
}

function showSummary(cluster) {
  document.title = `${cluster.name} · Quorate`;
  setText("cluster-name", cluster.name);
  setText("source", `Seen from ${cluster.source} at ${new Date().toLocaleTimeString()}`, "muted");
  showState(...describeState(cluster));
  setText("master", cluster.master ?? "none", cluster.master ? "" : "bad");
  setText("quorum", cluster.quorum.join(", ") || "none", cluster.quorum.length > 0 ? "" : "bad");
  setText("can-lose-site", cluster.can_lose_any_site ? "yes" : "no", cluster.can_lose_any_site ? "good" : "warning");
  setText("term", formatCount(cluster.term));
  setText("commit-index", formatCount(cluster.commit_index));
  setText("pending-jobs", formatCount(cluster.nodes.find(node => node.name === cluster.master)?.pending_job_count));
}

function showNodes(cluster, sample) {
  const createCell = (text, className = "") => createHtml("td", {class: className}, text);
  document.getElementById("nodes").replaceChildren(...cluster.nodes.map(node => createHtml(
    "tr", {},
    createCell(node.name),
    createCell(node.site),
    createCell(node.voter ? "voter" : node.member ? "non-voter" : "–"),
    createCell(node.role, node.can_serve ? "" : node.role === "unreachable" ? "bad" : "warning"),
    createCell(formatCount(node.lag_count)),
    createCell(formatMilliseconds(node.round_trip_ms)),
    createCell(formatBytes(sample.metrics.get(node.name)?.get("quorate_disk_available_bytes"))))));
}

function extendCharts(sample) {
  const previous = samples.at(-1);
  if (previous?.timeS === sample.timeS) return;
  samples = [...samples, sample].slice(-QUANTILE_SAMPLE_COUNT);
  if (!previous) return;
  const intervalS = sample.timeS - previous.timeS;
  const increases = computeIncreases(previous, sample);
  const getRate = series => (increases.get(series) ?? 0) / intervalS;
  const windowIncreases = computeIncreases(samples[0], sample);
  const entryCount = getMaximum(sample, "quorate_commit_index") - getMaximum(previous, "quorate_commit_index");

  rateChart.addPoint(sample.timeS, {
    "writes, with refused": getRate("quorate_client_writes_total"),
    "reads": getRate("quorate_reads_total"),
    "commits, with jobs": Math.max(entryCount, 0) / intervalS,
    "conflicts": getRate("quorate_conflicts_total"),
  });
  latencyChart.addPoint(sample.timeS, Object.fromEntries(
    Object.entries(PHASE_BY_LABEL).map(([label, phase]) => [label, computeQuantile(windowIncreases, phase, 0.99)])));
  busyChart.addPoint(sample.timeS, {"refused": getRate('quorate_client_errors_total{sqlstate="53000"}')});
  jobChart.addPoint(sample.timeS, {"age": getMaximum(sample, "quorate_oldest_job_age_seconds")});
}

// Returns null if the node does not answer.
const fetchCluster = () =>
  fetch("cluster", {signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS)}).then(reply => reply.json()).catch(() => null);

while (true) {
  const interval = new Promise(resolve => setTimeout(resolve, POLL_INTERVAL_MS));
  const cluster = await fetchCluster();
  document.querySelector("main").classList.toggle("stale", cluster === null);
  if (cluster === null) {
    showState("Disconnected", "bad", "This page's node does not answer. Open the page of another node.");
  } else {
    const sample = parseSample(cluster);
    showSummary(cluster);
    drawTopology(cluster);
    showNodes(cluster, sample);
    extendCharts(sample);
  }
  await interval;
}
