#include "pgwire/session/copy_input.h"

#include "base/memory/memory_shares.h"
#include "dialect/types/time_zone.h"
#include "execution/worker_pool.h"
#include "sql/long_changes/steps.h"

namespace quorate::pgwire {
namespace {

// A load in steps takes table locks and changes the schema twice, which a smaller COPY does not repay.
constexpr size_t kMaxSmallBytes = 8 * kMiB;
constexpr size_t kPieceBytes = sql::kCopyDigestPieceBytes;
constexpr std::string_view kTerminator = "\\.\n";
// A step ends with the row that takes it to this size.
constexpr size_t kMaxStepBytes = 256 * kKiB;
constexpr size_t kFileBlockBytes = 64 * kKiB;

}  // namespace

bool CopyInput::is_large() const {
  return get_size() > std::min(kMaxSmallBytes, get_memory_shares().max_command_bytes / 2);
}

void CopyInput::remove_terminator() {
  if (buffer_ == kTerminator || buffer_.ends_with("\n" + std::string(kTerminator)))
    buffer_.resize(buffer_.size() - kTerminator.size());
}

// The buffer keeps enough for remove_terminator.
bool CopyInput::needs_write() const {
  return buffer_.size() > kPieceBytes + kTerminator.size() && is_large();
}

void CopyInput::write_to_file(bool is_complete) {
  execution::WorkerPool::report_progress();
  if (!file_) file_.emplace(kFileBlockBytes);
  std::string_view rest = buffer_;
  while (rest.size() > (is_complete ? 0 : kPieceBytes + kTerminator.size())) {
    const std::string_view piece = rest.substr(0, kPieceBytes);
    file_->write_at(file_->get_size(), piece);
    hasher_.add_values(piece);
    rest.remove_prefix(piece.size());
  }
  buffer_.erase(0, buffer_.size() - rest.size());
  if (is_complete || buffer_.capacity() > 4 * kPieceBytes) buffer_.shrink_to_fit();
}

std::string CopyInput::take_data() {
  if (!file_) return std::move(buffer_);
  std::string data(file_->get_size(), '\0');
  file_->read_at(0, data);
  return data += buffer_;
}

sql::Fingerprint CopyInput::compute_command_fingerprint(const sql::CopyDetails& copy) const {
  FileMapping mapping(*file_);
  const sql::Fingerprint fingerprint = sql::compute_copy_fingerprint(copy, mapping.get_bytes());
  mapping.check_and_release(mapping.get_bytes().size());
  return fingerprint;
}

void CopyInput::start_reading(const sql::CopyOptions& options, std::vector<sql::Column> columns,
                              std::string time_zone) {
  // The rest of a command is for the step's earlier rows, and for the growth of a converted value.
  reader_.emplace(mapping_.emplace(*file_).get_bytes(), options, std::move(columns),
                  get_memory_shares().max_command_bytes - 2 * kMaxStepBytes);
  time_zone_ = std::move(time_zone);
}

CopyInput::Rows CopyInput::read_rows(size_t max_count) {
  const sql::TimeZoneScope time_zone(time_zone_);
  Rows rows;
  size_t line_number = 0;
  try {
    for (std::vector<sql::Value> row; rows.count < max_count && rows.bytes.size() < kMaxStepBytes;
         ++rows.count) {
      rows.is_last = !reader_->read_row(row);
      if (rows.is_last) break;
      const size_t previous_number = std::exchange(line_number, reader_->get_line_number());
      sql::append_load_row(rows.bytes, line_number - previous_number, row);
    }
  } catch (const SqlException& exception) {
    rows.error = exception.get_error();
    rows.is_last = true;
  }
  mapping_->check_and_release(reader_->get_offset());
  return rows;
}

}  // namespace quorate::pgwire
