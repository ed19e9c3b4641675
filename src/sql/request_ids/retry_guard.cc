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
  state_.is_enabled = true;
  state_.is_retry = false;
  state_.has_block_request_id = false;
  state_.has_request_id_after_setval = false;
  state_.write_outcomes.clear();
  context_.undone_write_outcomes.clear();
  roll_back_to({});
}

void RetryGuard::roll_back_to(const Savepoint& savepoint) {
  state_.uncovered_writes.resize(savepoint.uncovered_write_count);
  state_.read_only_count = std::min(state_.read_only_count, savepoint.uncovered_write_count);
  state_.has_statement_request_id = savepoint.has_statement_request_id;
  if (!context_.records.has_write(state_.first_request_key)) state_.first_request_key.clear();
}

void RetryGuard::note_request_id(bool& has_request_id) {
  state_.has_request_id_after_setval |= context_.sequences.has_called_setval &&
                                        !state_.has_block_request_id && !state_.has_statement_request_id;
  has_request_id = true;
}

void RetryGuard::begin_statement(const ParsedStatement& parsed, bool has_savepoint) {
  state_.initial_write_check_count = context_.write_check_count;
  state_.has_savepoint = has_savepoint;
  if (parsed.request_id) note_request_id(state_.has_statement_request_id);
  if (state_.is_enabled && add_uncovered_write(parsed) && !can_postpone_check()) check_transaction();
}

// Returns false if `parsed` is none.
bool RetryGuard::add_uncovered_write(const ParsedStatement& parsed) {
  if (!is_write(parsed) || parsed.request_id) return false;
  state_.uncovered_writes.push_back(
      parsed.kind == StatementKind::kCall ? std::get<ProcedureDetails>(parsed.details).name : "");
  return true;
}

void RetryGuard::end_statement(const ParsedStatement& parsed, const Statement& statement) {
  if (!state_.is_enabled) return;
  if (!parsed.request_id) return end_uncovered_statement(parsed, [] { return std::string(); });
  // A new request has written its record.
  if (std::string key = make_key(*parsed.request_id, statement); !context_.records.has_write(key)) {
    state_.is_retry = true;
  } else if (state_.first_request_key.empty()) {
    state_.first_request_key = std::move(key);
  }
  if (!can_postpone_check()) check_transaction();
}

void RetryGuard::fail_statement(StatementPlan& plan, const Statement& statement, const Error& error) {
  if (!state_.is_enabled || plan.get_parsed().request_id) return;
  end_uncovered_statement(plan.get_parsed(), [&] {
    return make_failure_outcome(statement, runner_.compute_failure_fingerprint(plan, statement), error);
  });
}

void RetryGuard::end_uncovered_statement(const ParsedStatement& parsed,
                                         absl::FunctionRef<std::string()> make_outcome) {
  // A view or an argument of CALL can write although the statement's kind does not show it.
  if (context_.write_check_count != state_.initial_write_check_count) {
    state_.uncovered_writes.emplace_back();
  } else if (!is_write(parsed)) {
    return;
  }
  if (!state_.has_savepoint || !state_.has_statement_request_id) return check_transaction();
  const size_t index = state_.write_outcomes.size();
  const std::string& outcome = state_.write_outcomes.emplace_back(make_outcome());
  const std::vector<std::string>& first_outcomes = context_.undone_write_outcomes;
  if (!can_postpone_check() || index >= first_outcomes.size() ||
      !is_same_outcome(first_outcomes[index], outcome))
    check_transaction();
}

// Whether ROLLBACK TO may yet undo the uncovered writes, as in the first attempt. It does not undo setval.
bool RetryGuard::can_postpone_check() const {
  return state_.has_savepoint && !context_.undone_write_outcomes.empty() &&
         !context_.sequences.has_called_setval && context_.sequences.changed.empty();
}

void RetryGuard::record_undone_writes() {
  if (state_.write_outcomes.empty() || state_.first_request_key.empty()) return;
  for (const std::string& procedure_name : state_.uncovered_writes) {
    if (procedure_name.empty() || context_.schema.find_procedure(procedure_name) == nullptr ||
        can_write(procedure_name))
      return;
  }
  context_.records.append_to_record(
      state_.first_request_key,
      encode(std::vector(state_.write_outcomes.begin(), state_.write_outcomes.end())));
}

void RetryGuard::check_transaction() {
  if (!state_.is_enabled || !state_.is_retry) return;
  for (; state_.read_only_count < state_.uncovered_writes.size(); ++state_.read_only_count) {
    const std::string& procedure_name = state_.uncovered_writes[state_.read_only_count];
    if (!procedure_name.empty() && !can_write(procedure_name)) continue;
    Error error = make_request_reused_error().get_error();
    error.hint = "The command also has a write without a request ID, which would take effect twice.";
    throw SqlException(std::move(error));
  }
}

bool RetryGuard::would_refuse(std::span<const Statement> remaining_statements, const Error& error,
                              std::vector<Savepoint> savepoints) {
  if (!state_.is_enabled || remaining_statements.empty()) return false;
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
      if (parsed.request_id) note_request_id(state_.has_statement_request_id);
      add_uncovered_write(parsed);
      if (parsed.request_id && statement.parameters.size() >= parsed.parameter_count)
        state_.is_retry = state_.is_retry || has_committed(make_key(*parsed.request_id, statement));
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
