// The parts of parse_statement. Each parser starts at the first token, returns false without moving if the
// statement is not of its kinds, and otherwise fills `statement`.
#pragma once

#include "dialect/syntax/statement.h"
#include "dialect/syntax/token_cursor.h"

namespace quorate::sql {

bool parse_session_statement(TokenCursor& cursor, ParsedStatement& statement);
bool parse_procedure_statement(TokenCursor& cursor, ParsedStatement& statement);
bool parse_user_statement(TokenCursor& cursor, ParsedStatement& statement);
bool parse_copy_statement(TokenCursor& cursor, ParsedStatement& statement);

// Sets the kind and verb of the query or DML statement at the cursor, and consumes it.
bool classify_data_statement(TokenCursor& cursor, ParsedStatement& statement);
bool parse_cursor_statement(TokenCursor& cursor, ParsedStatement& statement);

// Reads a parameter or a literal, with an optional cast and parentheses. Returns nothing at any other token.
std::optional<Operand> read_operand(TokenCursor& cursor);

// Reads `request_id [=] operand` or `priority [=] operand` if it is next.
bool read_command_option(TokenCursor& cursor, ParsedStatement& statement);

// Whether the token at `index` begins WITH (request_id ...) or WITH (priority ...).
bool begins_options_clause(const TokenCursor& cursor, uint32_t index);
// The index of the first token of that clause, if it ends the text or precedes its last semicolon.
std::optional<uint32_t> find_final_options_clause(const TokenCursor& cursor);

// Reads a table's or procedure's name, and drops the qualifier `public` or `main`.
std::string read_object_name(TokenCursor& cursor);

// PREPARE and EXECUTE.
bool parse_prepare_statement(TokenCursor& cursor, ParsedStatement& statement);

// Consumes any WITH (fillfactor = 70, ...). Such parameters tune PostgreSQL's storage, and change no result.
TokenRange skip_storage_parameters(TokenCursor& cursor);

}  // namespace quorate::sql
