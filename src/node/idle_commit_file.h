#pragma once

#include <boost/asio/io_context.hpp>

#include "base/batch.h"
#include "base/file.h"

namespace quorate::node {

// A batch records the commit of earlier batches only, so the log never shows that its last one has committed.
// This file does once the node is idle. After a crash, the node can then report that commit as a conflict
// instead of dropping it.
class IdleCommitFile {
 public:
  // The writes run on `disk`.
  IdleCommitFile(FileSystem& file_system, std::filesystem::path path, boost::asio::io_context& disk)
      : file_system_(file_system), path_(std::move(path)), disk_(disk) {}

  // Returns position 0 if the file is missing or corrupt.
  LogPosition read_position() const;
  // Call periodically. Stores `committed` once it has stopped changing.
  void sample_position(LogPosition committed, TimePoint now);

 private:
  FileSystem& file_system_;
  const std::filesystem::path path_;
  boost::asio::io_context& disk_;
  LogPosition position_;
  TimePoint write_time_ = TimePoint::max();
};

}  // namespace quorate::node
