#include "pgwire/protocol/bind_message.h"

#include "dialect/memory_size.h"
#include "dialect/syntax/table_names.h"
#include "dialect/types/conversion.h"
#include "dialect/types/wire_format.h"
#include "pgwire/errors.h"

namespace quorate::pgwire {
namespace {

Formats read_formats(MessageReader& reader) {
  Formats formats;
  formats.binary_flags.resize(reader.read_uint16());
  for (bool& is_binary : formats.binary_flags) {
    const uint16_t code = reader.read_uint16();
    if (code > 1) MessageReader::throw_malformed(fmt::format("unsupported format code {}", code));
    is_binary = code == 1;
  }
  return formats;
}

void check_format_count(const Formats& formats, size_t value_count, std::string_view value_kind) {
  if (formats.can_describe(value_count)) return;
  throw SqlException(sqlstate::kProtocolViolation,
                     fmt::format("bind message has {} formats for {} {}", formats.binary_flags.size(),
                                 value_count, value_kind));
}

sql::Value read_parameter(MessageReader& reader, sql::Type type, bool is_binary) {
  const int32_t size = reader.read_int32();
  if (size == -1) return sql::Null{};
  const std::string_view bytes = reader.read_bytes(static_cast<uint32_t>(size));
  if (is_binary) return sql::decode_binary_parameter(bytes, type);
  // The executor converts text, because `type` may come from an outdated schema.
  sql::check_utf8(bytes);
  sql::check_array_input(bytes, type);
  return std::string(bytes);
}

// A value of these types has the same form as one of the others, and another meaning.
bool has_ambiguous_value(sql::Type type) {
  return type == sql::Type::kTimestamp || type == sql::Type::kTimestampTz || type == sql::Type::kBoolean;
}

// Drivers spell one UUID in several ways, and all must be the same request ID.
void normalize_request_id(const PreparedStatement& statement, std::vector<sql::Value>& parameters) {
  const sql::ParsedStatement& parsed = statement.parsed;
  for (size_t index = 0; index < statement.declared_types.size(); ++index) {
    const bool may_be_request_id = parsed.kind == sql::StatementKind::kSessionFunction ||
                                   (parsed.request_id && parsed.request_id->parameter_number == index + 1);
    if (may_be_request_id && statement.declared_types[index] == sql::Type::kUuid)
      sql::convert_parameter_value(parameters[index], sql::Type::kUuid);
  }
}

}  // namespace

bool needs_description(MessageReader reader, const PreparedStatement& statement) {
  const std::vector<sql::Type>& types = statement.description.parameter_types;
  const Formats formats = read_formats(reader);
  if (reader.read_uint16() != types.size() || !formats.can_describe(types.size())) return true;
  for (size_t index = 0; index < types.size(); ++index) {
    const int32_t size = reader.read_int32();
    if (size == -1) continue;
    if (formats.is_binary(index) && types[index] == sql::Type::kUnknown) return true;
    const std::string_view bytes = reader.read_bytes(static_cast<uint32_t>(size));
    // The executor could not tell this text from a binary array.
    if (types[index] == sql::Type::kUnknown && sql::resembles_stored_array(bytes) &&
        sql::has_token(statement.text, [](const sql::Token& token, const sql::Token&) {
          return token.is_any({"ANY", "SOME", "ALL", "["});
        })) {
      return true;
    }
  }
  return read_formats(reader).binary_flags.size() > 1;
}

std::shared_ptr<Portal> read_portal(MessageReader& reader, std::shared_ptr<const PreparedStatement> statement,
                                    std::shared_ptr<SentColumns> sent_columns) {
  const std::vector<sql::Type>& types = statement->description.parameter_types;
  const Formats parameter_formats = read_formats(reader);
  const size_t parameter_count = reader.read_uint16();
  if (parameter_count != types.size()) {
    throw SqlException(sqlstate::kProtocolViolation,
                       fmt::format("bind message supplies {} parameters, but the statement requires {}",
                                   parameter_count, types.size()));
  }
  check_format_count(parameter_formats, parameter_count, "parameters");

  auto portal = std::make_shared<Portal>();
  portal->sent_columns = std::move(sent_columns);
  portal->parameters.reserve(parameter_count);
  size_t decoded_bytes = 0;
  for (size_t index = 0; index < parameter_count; ++index) {
    try {
      portal->parameters.push_back(read_parameter(reader, types[index], parameter_formats.is_binary(index)));
    } catch (const SqlException& exception) {
      Error error = exception.get_error();
      error.detail = fmt::format("In parameter ${}.", index + 1);
      throw SqlException(std::move(error));
    }
    decoded_bytes += sql::count_content_bytes({&portal->parameters.back(), 1});
    check_command_bytes(decoded_bytes, "size of the parameters in bytes");
    const std::vector<sql::Type>& declared_types = statement->declared_types;
    const bool is_declared = index < declared_types.size() && declared_types[index] != sql::Type::kUnknown;
    if (!is_declared && parameter_formats.is_binary(index) && has_ambiguous_value(types[index])) {
      if (portal->declared_types.empty()) portal->declared_types = declared_types;
      portal->declared_types.resize(parameter_count);
      portal->declared_types[index] = types[index];
    }
  }
  normalize_request_id(*statement, portal->parameters);
  portal->result_formats = read_formats(reader);
  reader.check_at_end();
  if (const size_t column_count = statement->description.columns.size(); column_count != 0) {
    // The client may have cached the recorded columns of a retry. This error makes it prepare again.
    const std::vector<sql::Column>* cached_columns = portal->find_cached_columns();
    if (cached_columns != nullptr && portal->result_formats.can_describe(cached_columns->size()) &&
        !portal->result_formats.can_describe(column_count))
      throw_result_type_changed();
    check_format_count(portal->result_formats, column_count, "result columns");
  }
  portal->estimated_bytes = estimate_bytes(portal->parameters);
  portal->statement = std::move(statement);
  return portal;
}

}  // namespace quorate::pgwire
