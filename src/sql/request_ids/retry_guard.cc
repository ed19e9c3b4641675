#include "sql/request_ids/retry_guard.h"

#include "sql/request_ids/request_record.h"

namespace quorate::sql {
namespace {

// Covers the statement, because a client that reads the first attempt's rows may then skip a write. Like a
// RequestRecord, it has one fingerprint of the raw arguments and one of the converted ones. The outcome of a
// success is empty.
std::string make_failure_outcome(const Statement& statement, const Fingerprint& converted_fingerprint,
                                 const Error& error) {
  Hasher hasher;
  hasher.add_values(error.sqlstate, statement.text, statement.parameters, statement.copy_data);
  std::string outcome = encode(take_fingerprint(hasher));
  hasher.add_values(error.sqlstate, statement.text, converted_fingerprint);
  encode_to(outcome, take_fingerprint(hasher));
  return outcome;
}

bool is_same_outcome(std::string_view left, std::string_view right) {
  const size_t fingerprint_size = left.size() / 2;
  return left.size() == right.size() && (right.starts_with(left.substr(0, fingerprint_size)) ||
                                         right.ends_with(left.substr(fingerprint_size)));
}

bool is_write(const ParsedStatement& parsed) {
  return parsed.kind >= StatementKind::kWrite && parsed.kind <= StatementKind::kCopyFrom;
}

}  // namespace

void RetryGuard::reset() {
  is_enabled_ = true;
  is_retry_ = false;
  has_block_request_id_ = false;
  has_request_id_after_setval_ = false;
  write_outcomes_.clear();
  context_.undone_write_outcomes.clear();
  roll_back_to({});
}

void RetryGuard::roll_back_to(const Savepoint& savepoint) {
  uncovered_writes_.resize(savepoint.uncovered_write_count);
  read_only_count_ = std::min(read_only_count_, savepoint.uncovered_write_count);
  has_statement_request_id_ = savepoint.has_statement_request_id;
  if (!context_.records.has_write(first_request_key_)) first_request_key_.clear();
}

void RetryGuard::note_request_id(bool& has_request_id) {
  has_request_id_after_setval_ |=
      context_.sequences.has_called_setval && !has_block_request_id_ && !has_statement_request_id_;
  has_request_id = true;
}

void RetryGuard::begin_statement(const ParsedStatement& parsed, bool has_savepoint) {
  initial_write_check_count_ = context_.write_check_count;
  has_savepoint_ = has_savepoint;
  if (parsed.request_id) note_request_id(has_statement_request_id_);
  if (is_enabled_ && add_uncovered_write(parsed) && !can_postpone_check()) check_transaction();
}

// Returns false if `parsed` is none.
bool RetryGuard::add_uncovered_write(const ParsedStatement& parsed) {
  if (!is_write(parsed) || parsed.request_id) return false;
  uncovered_writes_.push_back(
      parsed.kind == StatementKind::kCall ? std::get<ProcedureDetails>(parsed.details).name : "");
  return true;
}

void RetryGuard::end_statement(const ParsedStatement& parsed, const Statement& statement) {
  if (!is_enabled_) return;
  if (!parsed.request_id) return end_uncovered_statement(parsed, [] { return std::string(); });
  // A new request has written its record.
  if (std::string key = make_key(*parsed.request_id, statement); !context_.records.has_write(key)) {
    is_retry_ = true;
  } else if (first_request_key_.empty()) {
    first_request_key_ = std::move(key);
  }
  if (!can_postpone_check()) check_transaction();
}

void RetryGuard::fail_statement(StatementPlan& plan, const Statement& statement, const Error& error) {
  if (!is_enabled_ || plan.get_parsed().request_id) return;
  end_uncovered_statement(plan.get_parsed(), [&] {
    return make_failure_outcome(statement, runner_.compute_failure_fingerprint(plan, statement), error);
  });
}

void RetryGuard::end_uncovered_statement(const ParsedStatement& parsed,
                                         absl::FunctionRef<std::string()> make_outcome) {
  // A view or an argument of CALL can write although the statement's kind does not show it.
  if (context_.write_check_count != initial_write_check_count_) {
    uncovered_writes_.emplace_back();
  } else if (!is_write(parsed)) {
    return;
  }
  if (!has_savepoint_ || !has_statement_request_id_) return check_transaction();
  const size_t index = write_outcomes_.size();
  const std::string& outcome = write_outcomes_.emplace_back(make_outcome());
  const std::vector<std::string>& first_outcomes = context_.undone_write_outcomes;
  if (!can_postpone_check() || index >= first_outcomes.size() ||
      !is_same_outcome(first_outcomes[index], outcome))
    check_transaction();
}

// Whether ROLLBACK TO may yet undo the uncovered writes, as in the first attempt. It does not undo setval.
bool RetryGuard::can_postpone_check() const {
  return has_savepoint_ && !context_.undone_write_outcomes.empty() && !context_.sequences.has_called_setval &&
         context_.sequences.changed.empty();
}

void RetryGuard::record_undone_writes() {
  if (write_outcomes_.empty() || first_request_key_.empty()) return;
  for (const std::string& procedure_name : uncovered_writes_) {
    if (procedure_name.empty() || context_.schema.find_procedure(procedure_name) == nullptr ||
        can_write(procedure_name))
      return;
  }
  context_.records.append_to_record(first_request_key_,
                                    encode(std::vector(write_outcomes_.begin(), write_outcomes_.end())));
}

void RetryGuard::check_transaction() {
  if (!is_enabled_ || !is_retry_) return;
  for (; read_only_count_ < uncovered_writes_.size(); ++read_only_count_) {
    const std::string& procedure_name = uncovered_writes_[read_only_count_];
    if (!procedure_name.empty() && !can_write(procedure_name)) continue;
    Error error = make_request_reused_error().get_error();
    error.hint = "The command also has a write without a request ID, which would take effect twice.";
    throw SqlException(std::move(error));
  }
}

bool RetryGuard::would_refuse(std::span<const Statement> remaining_statements, const Error& error,
                              std::vector<Savepoint> savepoints) {
  if (!is_enabled_ || remaining_statements.empty()) return false;
  // A write that ROLLBACK TO undoes is no reason for 22023, unless its own error would make the client take a
  // committed block for a failed one. 40001 does not, since it asks for another retry.
  const std::shared_ptr<StatementPlan> failed_plan = find_plan(remaining_statements.front());
  const bool has_write_failed = failed_plan && is_write(failed_plan->get_parsed()) &&
                                !failed_plan->get_parsed().request_id &&
                                error.sqlstate != sqlstate::kSerializationFailure;
  size_t rollback_count = std::ranges::count_if(remaining_statements, [&](const Statement& statement) {
    const std::shared_ptr<StatementPlan> plan = has_write_failed ? nullptr : find_plan(statement);
    return plan && plan->get_parsed().kind == StatementKind::kRollbackTo;
  });
  for (const Statement& statement : remaining_statements) {
    const std::shared_ptr<StatementPlan> plan = find_plan(statement);
    if (!plan) continue;
    const ParsedStatement& parsed = plan->get_parsed();
    try {
      if (rollback_count != 0) {
        rollback_count -= parsed.kind == StatementKind::kRollbackTo ? 1 : 0;
        follow_savepoint_statement(parsed, savepoints);
      }
      if (parsed.request_id) note_request_id(has_statement_request_id_);
      add_uncovered_write(parsed);
      if (parsed.request_id && statement.parameters.size() >= parsed.parameter_count)
        is_retry_ = is_retry_ || has_committed(make_key(*parsed.request_id, statement));
      if (rollback_count == 0) check_transaction();
    } catch (const SqlException& exception) {
      if (exception.get_error().sqlstate == sqlstate::kRequestIdReused) return true;
    }
  }
  return false;
}

// Returns null if `statement` cannot be parsed.
std::shared_ptr<StatementPlan> RetryGuard::find_plan(const Statement& statement) {
  try {
    return plans_.get_statement_plan(statement.text, statement.parameter_types);
  } catch (const SqlException&) {
    return nullptr;
  }
}

// Applies the effect that `parsed` would have on `savepoints` and on the uncovered writes.
void RetryGuard::follow_savepoint_statement(const ParsedStatement& parsed,
                                            std::vector<Savepoint>& savepoints) {
  if (parsed.kind < StatementKind::kSavepoint || parsed.kind > StatementKind::kRollbackTo) return;
  const std::string& name = std::get<NameDetails>(parsed.details).name;
  if (parsed.kind == StatementKind::kSavepoint) return savepoints.push_back(make_savepoint(name));
  const size_t depth =
      savepoints.rend() - std::ranges::find(savepoints.rbegin(), savepoints.rend(), name, &Savepoint::name);
  if (depth == 0) return;
  if (parsed.kind == StatementKind::kRollbackTo) roll_back_to(savepoints[depth - 1]);
  savepoints.resize(parsed.kind == StatementKind::kRelease ? depth - 1 : depth);
}

std::string RetryGuard::make_key(const Operand& request_id, const Statement& statement) const {
  return make_statement_request_key(context_.user, request_id.get_value(statement.parameters));
}

bool RetryGuard::has_committed(const std::string& key) {
  if (context_.records.has_write(key)) return false;
  const std::optional<std::string> record = context_.records.read_record(key);
  return record && std::holds_alternative<StatementResult>(decode_request_record(*record).outcome);
}

bool RetryGuard::can_write(const std::string& procedure_name) {
  return std::ranges::any_of(
      context_.schema.get_procedure(procedure_name).statements,
      [](const std::string& text) { return parse_statement(text).kind != StatementKind::kRead; });
}

}  // namespace quorate::sql
