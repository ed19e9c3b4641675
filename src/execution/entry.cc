#include "execution/entry.h"

#include "base/codec.h"
#include "base/compression.h"
#include "base/limits.h"

namespace quorate::execution {

namespace {

constexpr size_t kMaxReusedWorkBytes = 2 * kKiB;

thread_local Work spare_work;

}  // namespace

DecodedWork::DecodedWork(std::string_view encoded_work)
    : work_(std::move(spare_work)), is_reusable_(encoded_work.size() <= kMaxReusedWorkBytes) {
  decode_into(encoded_work, work_);
}

DecodedWork::~DecodedWork() {
  if (is_reusable_) spare_work = std::move(work_);
}

SharedBytes make_payload(std::string_view encoded_entries) {
  return std::make_shared<const std::string>(kPayloadVersion + compress(encoded_entries));
}

bool has_other_payload_version(const Batch& batch) {
  return batch.kind == BatchKind::kCommands && !batch.payload->starts_with(kPayloadVersion);
}

DecodedPayload decode_payload(const Batch& batch) {
  const std::string_view payload = *batch.payload;
  if (!payload.starts_with(kPayloadVersion)) throw DecodeError("batch has another payload version");
  DecodedPayload decoded;
  decoded.buffer =
      std::make_shared<const std::string>(decompress(payload.substr(1), limits::kMaxPeerMessageBytes));
  decoded.entries.reserve(std::min(batch.last_index - batch.first_index + 1, decoded.buffer->size()));
  for (Decoder decoder(*decoded.buffer); !decoder.is_at_end();)
    decoder.read_into(decoded.entries.emplace_back());
  if (decoded.entries.size() != batch.last_index - batch.first_index + 1) {
    throw DecodeError("batch's entry count differs from its index range");
  }
  return decoded;
}

}  // namespace quorate::execution
