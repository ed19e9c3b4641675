// Computes rates and quantiles from samples. A sample is {timeS, metrics}, where `metrics` maps each node's name
// to a map from a series, written as in the Prometheus text format, to its value.

function parseSample(cluster) {
  const parseText = text =>
    new Map([...text.matchAll(/^(quorate_.*) (\S+)$/gm)].map(([, series, value]) => [series, Number(value)]));
  return {
    timeS: cluster.sample_time_ms / 1000,
    metrics: new Map(Object.entries(cluster.metrics).map(([name, text]) => [name, parseText(text)])),
  };
}

// Returns -Infinity if no node has the series.
const getMaximum = (sample, series) =>
  Math.max(...[...sample.metrics.values()].map(values => values.get(series) ?? -Infinity));

// Sums the increase of each series over the nodes of both samples. A restart counts as no increase.
function computeIncreases(earlier, later) {
  const increases = new Map();
  for (const [name, values] of later.metrics) {
    const earlierValues = earlier.metrics.get(name);
    if (!earlierValues) continue;
    for (const [series, value] of values) {
      const increase = Math.max(value - (earlierValues.get(series) ?? 0), 0);
      increases.set(series, (increases.get(series) ?? 0) + increase);
    }
  }
  return increases;
}

// Interpolates within a bucket, as Prometheus does. Returns NaN if the phase has no observation.
function computeQuantile(increases, phase, fraction) {
  const prefix = `quorate_phase_seconds_bucket{phase="${phase}",le="`;
  const rank = fraction * increases.get(`quorate_phase_seconds_count{phase="${phase}"}`);
  if (!(rank > 0)) return NaN;
  let [lowerBound, lowerCount] = [0, 0];
  for (const [series, count] of increases) {
    if (!series.startsWith(prefix)) continue;
    const bound = parseFloat(series.slice(prefix.length));
    if (Number.isNaN(bound)) break;  // "+Inf"
    if (count >= rank) return lowerBound + ((bound - lowerBound) * (rank - lowerCount)) / (count - lowerCount);
    [lowerBound, lowerCount] = [bound, count];
  }
  return lowerBound;
}
