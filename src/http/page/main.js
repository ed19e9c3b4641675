// Polls /cluster, and shows it.

const POLL_INTERVAL_MS = 1000;
const REQUEST_TIMEOUT_MS = 5000;
const QUANTILE_SAMPLE_COUNT = 6;
const MAX_HEALTHY_BUSY_RATE = 1;
const BUSY_SERIES = 'quorate_client_errors_total{sqlstate="53000"}';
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

const listNames = nodes => nodes.map(node => node.name).join(", ");

// Names whole sites where all their voters are among `absentNodes`.
function describeAbsence(cluster, absentNodes) {
  const isSiteAbsent = site => cluster.nodes.every(node => node.site !== site || !node.voter || absentNodes.includes(node));
  return [...new Set(absentNodes.map(node => (isSiteAbsent(node.site) ? `site ${node.site}` : node.name)))].join(", ");
}

function describeStateWithoutMaster(cluster, waitSentence) {
  // Until a node has replayed its log, its peers take it for lost.
  const replayingNodes = cluster.nodes.filter(node => node.replaying);
  if (replayingNodes.length > 0) return ["Recovering", "warning", `Writes wait for the replay on ${listNames(replayingNodes)}.`];
  if (cluster.has_answering_quorum) {
    if (waitSentence) return ["No master", "bad", waitSentence];
    if (cluster.nodes.some(node => node.role === "recovering")) return ["Recovering", "warning", "Writes wait until the nodes have compared their logs."];
    return ["No master", "bad", "Writes wait until a quorum elects one."];
  }
  const absence = describeAbsence(cluster, cluster.nodes.filter(node => node.voter && node.role === "unreachable"));
  return ["No quorum", "bad", `Writes have stopped at ${cluster.source}, which is cut off from ${absence}. ` +
          `If those are down, enough of them must return to form a quorum; otherwise open their page. ${waitSentence ?? ""}`];
}

// Returns the badge's text, its class and an explanation.
function describeState(cluster, busyRate) {
  const alarmedNode = cluster.nodes.find(node => node.alarm !== null);
  if (alarmedNode) return ["Alarm", "bad", `${alarmedNode.name}: ${alarmedNode.alarm}.`];
  const waitingNode = cluster.nodes.find(node => node.wait_reason !== null);
  const waitSentence = waitingNode && `${waitingNode.name} cannot recover yet: ${waitingNode.wait_reason}.`;
  if (cluster.master === null) return describeStateWithoutMaster(cluster, waitSentence);
  const source = cluster.nodes.find(node => node.name === cluster.source);
  const absentNodes = cluster.nodes.filter(node => node.member && !node.can_serve);
  const stalledNodes = cluster.nodes.filter(node => node.voter && node.can_serve && !node.can_vote);
  const isCutOff = absentNodes.includes(source) && !source.replaying && source.name !== cluster.master &&
                   !(cluster.master in source.peer_round_trips_ms);
  const isBusy = busyRate > MAX_HEALTHY_BUSY_RATE;
  const explanation = [
    isCutOff && `This page's node ${source.name} is cut off from the master.`,
    absentNodes.length > 0 && `Not serving: ${listNames(absentNodes)}.`,
    stalledNodes.length > 0 && `Not voting: ${listNames(stalledNodes)}.`,
    isBusy && `${formatRate(busyRate)} commands a second are refused as busy.`,
    waitSentence,
    !cluster.can_lose_any_site && `Writes would stop without site ${cluster.critical_sites.join(" or ")}.`,
  ].filter(Boolean).join(" ");
  if (absentNodes.length + stalledNodes.length > 0) return ["Degraded", "warning", explanation];
  return isBusy ? ["Overloaded", "warning", explanation] : ["Healthy", "good", explanation];
}

// Over all retained samples.
function computeBusyRate() {
  if (samples.length < 2) return 0;
  const [first, last] = [samples[0], samples.at(-1)];
  return (computeIncreases(first, last).get(BUSY_SERIES) ?? 0) / (last.timeS - first.timeS);
}

function showState(text, className, explanation) {
  setText("state", text, `badge ${className}`);
  setText("explanation", explanation);
}

function showSummary(cluster) {
  document.title = `${cluster.name} · Quorate`;
  setText("cluster-name", cluster.name);
  setText("source", `Seen from ${cluster.source} at ${new Date().toLocaleTimeString()}`, "muted");
  showState(...describeState(cluster, computeBusyRate()));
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
  // The replay of a log raises the commit index too.
  const entryCount = previous.hasMaster && sample.hasMaster
    ? getMaximum(sample, "quorate_commit_index") - getMaximum(previous, "quorate_commit_index") : 0;

  rateChart.addPoint(sample.timeS, {
    "writes, with refused": getRate("quorate_client_writes_total"),
    "reads": getRate("quorate_reads_total"),
    "commits, with jobs": Math.max(entryCount, 0) / intervalS,
    "conflicts": getRate("quorate_conflicts_total"),
  });
  latencyChart.addPoint(sample.timeS, Object.fromEntries(
    Object.entries(PHASE_BY_LABEL).map(([label, phase]) => [label, computeQuantile(windowIncreases, phase, 0.99)])));
  busyChart.addPoint(sample.timeS, {"refused": getRate(BUSY_SERIES)});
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
    samples = [];
    for (const chart of [rateChart, latencyChart, busyChart, jobChart]) chart.addGap();
  } else {
    const sample = {...parseSample(cluster), hasMaster: cluster.master !== null};
    extendCharts(sample);
    showSummary(cluster);
    drawTopology(cluster);
    showNodes(cluster, sample);
  }
  await interval;
}
