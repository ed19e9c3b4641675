#include "base/metrics.h"

#include <prometheus/registry.h>
#include <prometheus/text_serializer.h>

namespace quorate::metrics {
namespace {

prometheus::Registry& get_registry() {
  static auto* const registry = new prometheus::Registry();  // Outlives threads that run at exit.
  return *registry;
}

prometheus::Histogram& get_phase_histogram(const std::string& name) {
  static const prometheus::Histogram::BucketBoundaries kSeconds = {
      10e-6, 25e-6, 50e-6,  100e-6, 160e-6, 250e-6, 350e-6, 500e-6, 700e-6, 1e-3,  1.4e-3, 2e-3,  3e-3,
      4e-3,  5e-3,  6.5e-3, 8e-3,   10e-3,  11e-3,  12e-3,  13e-3,  14e-3,  15e-3, 17e-3,  20e-3, 24e-3,
      30e-3, 40e-3, 42e-3,  45e-3,  50e-3,  60e-3,  80e-3,  0.1,    0.13,   0.18,  0.25,   0.29,  0.33,
      0.38,  0.44,  0.5,    0.6,    0.75,   1,      1.5,    2,      3,      5,     10,     30};
  return prometheus::BuildHistogram()
      .Name("quorate_phase_seconds")
      .Help("Time spent in each phase of a command")
      .Register(get_registry())
      .Add({{"phase", name}}, kSeconds);
}

}  // namespace

prometheus::Counter& get_counter(const std::string& name, const std::string& help,
                                 const prometheus::Labels& labels) {
  return prometheus::BuildCounter().Name(name).Help(help).Register(get_registry()).Add(labels);
}

prometheus::Gauge& get_gauge(const std::string& name, const std::string& help,
                             const prometheus::Labels& labels) {
  return prometheus::BuildGauge().Name(name).Help(help).Register(get_registry()).Add(labels);
}

Phase::Phase(const std::string& name) : histogram_(get_phase_histogram(name)) {}

std::string serialize_all() {
  return prometheus::TextSerializer().Serialize(get_registry().Collect());
}

}  // namespace quorate::metrics
