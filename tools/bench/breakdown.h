// Where the nodes' time goes, from their /metrics.
#pragma once

#include <map>
#include <string>

#include "tools/bench/topology.h"

namespace quorate::bench {

// By the series' name with its labels, as the Prometheus text format writes it.
using MetricValues = std::map<std::string, double, std::less<>>;
using MetricsByNode = std::map<std::string, MetricValues>;

MetricValues parse_metrics(std::string_view text);
// Leaves out the nodes that do not answer.
MetricsByNode fetch_metrics(const Topology& topology);

// Returns tables of the phases' latency and the threads' usage between `begin` and `end`, which are
// `seconds` and `command_count` apart. They leave out a node that has restarted meanwhile.
std::string format_breakdown(const MetricsByNode& begin, const MetricsByNode& end, double seconds,
                             double command_count);

}  // namespace quorate::bench
